"""Starts Chromium and the project's binaries, and measures the layout of a page.

DIMORA_BIN names the directory of the binaries, and CHROMIUM the browser. If SCREENSHOT_DIRECTORY
is set, the tests save their screenshots there.
"""

import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import ClassVar

from playwright.sync_api import Browser, Page, ViewportSize, expect, sync_playwright

PHONE: ViewportSize = {"width": 360, "height": 640}
DESKTOP: ViewportSize = {"width": 1280, "height": 900}

# It only ends a test that hangs.
TIMEOUT_MS = 60_000

# Returns the texts that overlap another one, or that leave their plot or the page.
FIND_LAYOUT_FAULTS = """() => {
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  const boxes = [], faults = [];
  for (let node; (node = walker.nextNode()); ) {
    if (!node.data.trim() || !node.parentElement.checkVisibility()) continue;
    const range = new Range();
    range.selectNode(node);
    const frame = (node.parentElement.closest("svg, section") ?? document.documentElement)
      .getBoundingClientRect();
    for (const box of range.getClientRects()) {
      if (box.left < frame.left - 1 || box.right > frame.right + 1
          || box.top < frame.top - 1 || box.bottom > frame.bottom + 1) {
        faults.push(`cut off: ${node.data}`);
      }
      for (const [other, text] of boxes) {
        const width = Math.min(box.right, other.right) - Math.max(box.left, other.left);
        const height = Math.min(box.bottom, other.bottom) - Math.max(box.top, other.top);
        if (width > 1 && height > 1) faults.push(`overlap: ${node.data} and ${text}`);
      }
      boxes.push([box, node.data]);
    }
  }
  if (document.documentElement.scrollWidth > innerWidth) faults.push("the page is too wide");
  return faults;
}"""


class BrowserTestCase(unittest.TestCase):
    browser: ClassVar[Browser]
    directory: ClassVar[Path]

    @classmethod
    def setUpClass(cls) -> None:
        executable = shutil.which(os.environ.get("CHROMIUM", "chromium"))
        if executable is None:
            raise RuntimeError("chromium is not on PATH, and CHROMIUM names no browser")
        playwright = cls.enterClassContext(sync_playwright())
        cls.browser = playwright.chromium.launch(executable_path=executable)
        cls.addClassCleanup(cls.browser.close)
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        expect.set_options(timeout=TIMEOUT_MS)

    @staticmethod
    def build_arguments(command: str) -> list[str]:
        program, *arguments = command.split()
        path = Path(os.environ.get("DIMORA_BIN", "target/debug"), program).resolve()
        return [str(path), *arguments]

    @classmethod
    def start_program(cls, command: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            cls.build_arguments(command), cwd=cls.directory, stderr=subprocess.DEVNULL
        )

    @classmethod
    def run_program(cls, command: str, expected_code: int = 0) -> str:
        result = subprocess.run(
            cls.build_arguments(command),
            cwd=cls.directory,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode != expected_code:
            raise RuntimeError(f"`{command}` failed: {result}")
        return result.stdout

    def open_page(self, url: str, viewport: ViewportSize) -> Page:
        page = self.browser.new_page(viewport=viewport)
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(str(error)))
        self.addCleanup(self.assertEqual, errors, [])
        self.addCleanup(page.close)
        page.goto(url)
        return page

    def check_layout(self, page: Page, name: str) -> None:
        if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
            width = page.evaluate("innerWidth")
            page.screenshot(path=Path(directory, f"{name}-{width}.png"), full_page=True)
        self.assertEqual(page.evaluate(FIND_LAYOUT_FAULTS), [])
