"""The status page of a real cluster of 13 nodes, whose primary has changed many times."""

import json
import os
import re
import signal
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager

from playwright.sync_api import Page, ViewportSize, expect

from browser.harness import DESKTOP, PHONE, TIMEOUT_MS, BrowserTestCase

HANDOVER_COUNT = 18
OBSERVER = 0
STATUS_COMMAND = "dimora status --cluster cluster.toml --json --wait 60s"

# True if the line of settled transfers, or of waits, ends before the time axis does.
HAS_GAP_AT_END = """plot => {
  const [line, axis] = ["path.settled", "line.grid"].map(
    (selector) => document.querySelector(`${plot} ${selector}`).getBBox());
  return line.width > 0 && line.x + line.width < axis.x + axis.width - 5;
}"""


class StatusPageTest(BrowserTestCase):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.addClassCleanup(cls.run_program, "dimora local stop --dir .")
        cls.run_program("dimora local start --dir . --nodes 13 --banks 3")
        for _ in range(HANDOVER_COUNT):
            cls.hand_over()

    @classmethod
    def get_primary(cls) -> int:
        return int(json.loads(cls.run_program(STATUS_COMMAND))["master_primary"])

    @classmethod
    def hand_over(cls) -> None:
        config = f"node-{cls.get_primary()}/node.toml"
        cls.run_program(f"dimora node handover --config {config} --timeout 60s")

    @contextmanager
    def pause_nodes(self, *nodes: int) -> Iterator[None]:
        paths = [self.directory / f"node-{node}/node.pid" for node in nodes]
        process_ids = [int(path.read_text()) for path in paths]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            yield
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)

    def open_status_page(self, viewport: ViewportSize) -> Page:
        config = (self.directory / f"node-{OBSERVER}/node.toml").read_text()
        address = tomllib.loads(config)["http_address"]
        page = self.open_page(f"http://{address}/", viewport)
        expect(page.locator("#state")).to_have_text("✓ Payments flow")
        expect(page.locator("#missing")).to_have_text("All 13 nodes vote.")
        return page

    def test_every_ended_view_is_listed_with_its_kind_and_no_text_overlaps(
        self,
    ) -> None:
        if self.get_primary() == OBSERVER:
            self.hand_over()
        page = self.open_status_page(DESKTOP)
        with self.pause_nodes(self.get_primary()):
            replacements = page.locator("summary", has_text=", replacement: node")
            expect(replacements.first).to_contain_text("UTC")
        version = self.run_program("dimora --version").split()[-1]
        for viewport in [DESKTOP, PHONE]:
            page = self.open_status_page(viewport)
            page.click("#older")
            expect(page.locator("summary").last).to_contain_text("View 0, handover")
            expect(page.locator("summary", has_not_text="UTC")).to_have_count(0)
            expect(page.locator("#nodes td", has_text=version)).to_have_count(13)
            replacement = page.locator("details", has_text=", replacement: node").first
            replacement.evaluate("element => element.open = true")
            measured = replacement.locator('td[data-heading="measured"]').first
            expect(measured).to_have_text(re.compile(r"^\d+ ms$"))
            self.check_layout(page, "status")

    def test_first_screen_of_a_phone_names_an_outage_and_its_nodes(self) -> None:
        page = self.open_status_page(PHONE)
        with self.pause_nodes(3, 5, 8, 11, 12):
            expect(page.locator("#state")).to_contain_text("✕ Payments are stopped")
            expect(page.locator("#missing")).to_contain_text("nodes 3, 5, 8, 11, 12")
            expect(page.locator("#verdict")).to_be_in_viewport(ratio=1)
            expect(page.locator("#summary dd").first).to_have_text("–")
            for text in page.locator("span.bad").all_inner_texts():
                self.assertTrue(text.startswith("⚠"), text)
            for plot in ["#rate-plot", "#lag-plot"]:
                page.wait_for_function(HAS_GAP_AT_END, arg=plot, timeout=TIMEOUT_MS)
                expect(page.locator(f"{plot} rect.outage").last).to_be_visible()
            expect(page.locator("#detail")).to_contain_text("It refuses writes")
            self.check_layout(page, "outage")

    def test_failed_download_of_evidence_shows_its_cause(self) -> None:
        page = self.open_status_page(PHONE)
        entry = page.locator("details").nth(2)
        entry.locator("summary").click()
        with self.pause_nodes(*range(4, 13)):
            entry.locator("a").click()
            expect(entry.get_by_role("alert")).to_contain_text("fewer than f+1 nodes")
            self.check_layout(page, "failed-download")
        with page.expect_download(timeout=TIMEOUT_MS) as download:
            entry.locator("a").click()
        self.run_program(
            f"dimora verify evidence {download.value.path()} --cluster cluster.toml"
        )
        expect(entry.get_by_role("alert")).to_have_count(0)

    def test_starting_node_reports_no_fault_of_its_peers(self) -> None:
        page = self.open_status_page(PHONE)
        self.run_program("dimora local stop --dir .")
        self.addCleanup(self.run_program, "dimora local start --dir .")
        node = self.start_program(f"dimora node run --config node-{OBSERVER}/node.toml")
        self.addCleanup(node.wait)
        self.addCleanup(node.terminate)
        expect(page.locator("#state")).to_contain_text("This node is starting")
        expect(page.locator("#missing")).to_contain_text("reached 0 of its 12 peers")
        self.assertNotIn("unresponsive", page.inner_text("body"))
        self.check_layout(page, "starting")

    def test_stale_figures_are_dimmed_and_show_their_age(self) -> None:
        page = self.open_status_page(PHONE)
        with self.pause_nodes(OBSERVER):
            expect(page.locator("#state")).to_contain_text("does not answer")
            expect(page.locator("#detail")).to_contain_text(" s old")
            expect(page.locator("main")).not_to_have_css("opacity", "1")
            self.assertNotIn("No view has ended", page.inner_text("#replacements"))
            self.check_layout(page, "stale")
        expect(page.locator("main")).to_have_css("opacity", "1")

    def test_stale_plot_stays_whole_in_a_narrower_window(self) -> None:
        page = self.open_status_page(DESKTOP)
        plot = page.locator("#rate-plot")
        expect(plot.locator("line.grid").first).to_be_attached()
        with self.pause_nodes(OBSERVER):
            expect(page.locator("#state")).to_contain_text("does not answer")
            page.set_viewport_size(PHONE)
            overflow_px = plot.evaluate(
                """svg => svg.querySelector("line.grid").getBoundingClientRect().right
                    - svg.getBoundingClientRect().right"""
            )
            self.assertLessEqual(overflow_px, 0)

    def test_update_keeps_focus_and_selection(self) -> None:
        page = self.open_status_page(DESKTOP)
        entry = page.locator("details").nth(2)
        view = entry.get_attribute("data-key")
        entry.locator("summary").click()
        entry.locator("a").focus()
        height = page.locator("#summary div", has_text="Block height").locator("dd")
        height.evaluate("element => getSelection().selectAllChildren(element)")
        old_height = height.inner_text()
        newest_view = page.locator("details").first.get_attribute("data-key")

        self.hand_over()
        expect(page.locator("details").first).not_to_have_attribute(
            "data-key", str(newest_view)
        )
        expect(height).not_to_have_text(old_height)
        expect(page.locator(f'details[data-key="{view}"] a')).to_be_focused()
        is_selected = "element => getSelection().toString() === element.textContent"
        self.assertTrue(height.evaluate(is_selected))
