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

/** @type {Map<number, ViewEnd>} */
const viewEnds = new Map();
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
  const children = [createElement("summary", [title]), ...createExplanation(explanation), link];
  return createElement("details", children, view === currentView - 1 ? { ...key, open: "" } : key);
}

/** Reloads the newest page, and each older one that lacks an entry or a time. */
async function refreshViewEnds() {
  if (currentView < 0) return;
  if (currentView === 0 && oldestListedView === Infinity) {
    return renderInto("replacements", createNote("No view has ended."));
  }
  oldestListedView = Math.min(oldestListedView, Math.max(0, currentView - PAGE_VIEW_COUNT));
  const views = Array.from({ length: Math.max(0, currentView - oldestListedView) }, (_, index) => currentView - 1 - index);
  for (let index = 0; index < views.length; index += PAGE_VIEW_COUNT) {
    const page = views.slice(index, index + PAGE_VIEW_COUNT);
    if (index > 0 && page.every((view) => viewEnds.get(view)?.time)) continue;
    /** @type {ViewEnd[]} */
    const ends = await fetchJson(`api/replacements?before=${page[0] + 1}`);
    for (const end of ends) viewEnds.set(end.verdict.view, end);
  }
  renderInto("replacements", ...views.map(createViewEntry));
  renderInto("older", `Show older views (${formatNumber(oldestListedView)} more)`);
  getElement("older").hidden = oldestListedView === 0;
}

getElement("older").onclick = () => {
  oldestListedView = Math.max(0, oldestListedView - PAGE_VIEW_COUNT);
};
