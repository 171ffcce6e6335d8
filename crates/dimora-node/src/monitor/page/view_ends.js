// @ts-check
// Lists the ends of the master's views. Every ended view has an entry, or is behind the button.

/**
 * @typedef {object} ViewEnd
 * @property {{view: number, old_primary: number, new_primary: number, rule: string}} verdict
 * @property {string} explanation
 * @property {string} kind
 * @property {number | null} time
 */

/** The views that one answer of the node covers. */
const PAGE_VIEW_COUNT = 16;
/** The node waits 5 s for its peers' attestations, and serves one download at a time. */
const DOWNLOAD_TIMEOUT_MS = 15_000;

/** @type {Map<number, ViewEnd>} */
const viewEnds = new Map();
/** @type {Map<number, string>} The cause for each view whose last download failed. */
const downloadErrors = new Map();
/** It never rises, so that no entry disappears while it is read. */
let oldestListedView = Infinity;
/** It is -1 until the node has answered. */
let currentView = -1;

/**
 * The indented lines of `text` are the measurements, which become a table so that a narrow screen keeps their headings.
 * @param {string} text
 */
function createExplanation(text) {
  const [before, table, after] = text.split(/((?:^ {2}.*\n)+)/m);
  if (table === undefined) return [createElement("pre", [text])];
  const [headings, ...rows] = table.trim().split("\n").map((line) => line.trim().split(/ {2,}/));
  return [createElement("pre", [before]), createTable(headings, rows), createElement("pre", [after])];
}

/**
 * A browser shows no cause if the target of a plain link fails.
 * @param {number} view
 * @param {HTMLAnchorElement} link
 */
async function downloadEvidence(view, link) {
  downloadErrors.delete(view);
  try {
    const response = await fetch(link.href, { signal: AbortSignal.timeout(DOWNLOAD_TIMEOUT_MS) });
    if (response.ok) {
      const href = URL.createObjectURL(await response.blob());
      createElement("a", [], { href, download: link.download }).click();
      URL.revokeObjectURL(href);
    } else {
      downloadErrors.set(view, (await response.text()) || `the node returned status ${response.status}`);
    }
  } catch {
    downloadErrors.set(view, "the node does not answer");
  }
  renderViewEnds();
}

/** @param {number} view */
function createViewEntry(view) {
  const end = viewEnds.get(view);
  const key = { "data-key": String(view) };
  if (!end) return createElement("p", [`View ${view} has ended. This node holds no verified evidence for it yet.`], key);
  const { verdict, explanation, kind, time } = end;
  const rule = kind === "replacement" ? `, rule ${verdict.rule}` : "";
  const date = time === null ? "time unknown to this node" : formatTime(time);
  const title = `View ${view}, ${kind}: node ${verdict.old_primary} → node ${verdict.new_primary}${rule}, ${date}`;
  const link = createElement("a", ["Download the signed evidence"], {
    href: `api/evidence/${view}`,
    download: `evidence-${view}.json`,
  });
  link.onclick = (event) => {
    event.preventDefault();
    downloadEvidence(view, /** @type {HTMLAnchorElement} */ (link));
  };
  const children = [createElement("summary", [title]), ...createExplanation(explanation), link];
  const error = downloadErrors.get(view);
  if (error) children.push(createElement("p", [createValue(`The download failed: ${error}.`, true)], { role: "alert" }));
  return createElement("details", children, view === currentView - 1 ? { ...key, open: "" } : key);
}

/** Returns the ended views that the page lists, newest first. */
const listViews = () =>
  Array.from({ length: Math.max(0, currentView - oldestListedView) }, (_, index) => currentView - 1 - index);

const renderViewEnds = () => renderInto("replacements", ...listViews().map(createViewEntry));

/** Reloads the newest page, and each older one that lacks an entry or a time. */
async function refreshViewEnds() {
  if (currentView < 0) return;
  if (currentView === 0 && oldestListedView === Infinity) {
    return renderInto("replacements", createNote("No view has ended."));
  }
  oldestListedView = Math.min(oldestListedView, Math.max(0, currentView - PAGE_VIEW_COUNT));
  const views = listViews();
  for (let index = 0; index < views.length; index += PAGE_VIEW_COUNT) {
    const page = views.slice(index, index + PAGE_VIEW_COUNT);
    if (index > 0 && page.every((view) => viewEnds.get(view)?.time)) continue;
    /** @type {ViewEnd[]} */
    const ends = await fetchJson(`api/replacements?before=${page[0] + 1}`);
    for (const end of ends) viewEnds.set(end.verdict.view, end);
  }
  renderViewEnds();
  renderInto("older", `Show older views (${formatNumber(oldestListedView)} more)`);
  getElement("older").hidden = oldestListedView === 0;
}

getElement("older").onclick = () => {
  oldestListedView = Math.max(0, oldestListedView - PAGE_VIEW_COUNT);
};
