"""The testbed's HTML report of a run with an attack and many events."""

from playwright.sync_api import expect

from browser.harness import DESKTOP, PHONE, BrowserTestCase

SCENARIO = """
cluster = { node_count = 4 }
banks = { count = 12 }
phase = [{ duration_s = 8, transfers_per_s = 100 }]
event = [
  { at_s = 1, kind = "censor", nodes = ["master"], payers = [1, 1] },
  { at_s = 0, every_s = 0.4, kind = "slow_disk", nodes = [2], delay_ms = 1 },
]
expect = { min_replacements = 100 }
"""


class ReportTest(BrowserTestCase):
    def test_report_opens_with_its_verdict_and_labels_its_markers(self) -> None:
        (self.directory / "attack.toml").write_text(SCENARIO)
        self.run_program("dimora-testbed run attack.toml --html report.html", 1)
        for viewport in [DESKTOP, PHONE]:
            page = self.open_page((self.directory / "report.html").as_uri(), viewport)
            self.assertTrue(page.inner_text("body").startswith("Failed"))
            labels = page.locator(".plot").first.locator("text.label")
            expect(labels.filter(has_text="censor 0")).to_be_visible()
            expect(labels.filter(has_text="replacement 0 →")).to_be_visible()
            self.check_layout(page, "report")
