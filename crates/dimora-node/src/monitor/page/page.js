// @ts-check
// Polls the node and renders its status. Text from the node is inserted as text, never as markup.

/** @typedef {{transfers_per_s: number, lag_ms: number}} Measurement */
/**
 * @typedef {object} Sample
 * @property {number} sequence
 * @property {number} time
 * @property {number} view
 * @property {Measurement[]} instances
 * @property {number} worst_bank_delay_ms
 */
/**
 * @typedef {object} Status
 * @property {number} node
 * @property {number} view
 * @property {number} master_primary
 * @property {number} block_height
 * @property {number} voting_node_count
 * @property {number} quorum
 * @property {{primary: number}[]} instances
 * @property {{role: string | null, block_height: number}[]} nodes
 * @property {{instances: Measurement[], worst_banks: {bank: number, delay_ms: number}[], cooldown_remaining_ms: number}} watchdog
 */
/**
 * @typedef {object} Overview
 * @property {string} cluster_name
 * @property {string[]} regions
 * @property {string | null} refusal
 * @property {Status} status
 * @property {Record<number, string>} bank_names
 * @property {Sample[]} samples
 */
/**
 * @typedef {object} Replacement
 * @property {{view: number, old_primary: number, new_primary: number, rule: string, time: number | null}} verdict
 * @property {string} explanation
 */

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 3000;
const PLOT_SPAN_MS = 120_000;
const LISTED_BANK_COUNT = 8;
/** Evidence is ordered after the view changes, so the list is reloaded for this long. */
const EVIDENCE_TIMEOUT_MS = 10_000;
/** The watchdog's margin: the master is late above this lag. */
const LAG_MARGIN_MS = 250;

/** @type {Sample[]} */
let samples = [];
let lastView = { view: -1, seenAt: 0 };
let renderedViews = /** @type {string | null} */ (null);

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {number} value */
const formatNumber = (value) => value.toLocaleString("en");

/**
 * @param {string} tag
 * @param {(string | Node)[]} children
 * @param {string} [className]
 */
function createElement(tag, children, className = "") {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/**
 * @param {string} text
 * @param {boolean} isBad
 */
const createValue = (text, isBad) => createElement("span", [text], isBad ? "bad" : "");
/** @param {number} delayMs */
const createDelay = (delayMs) => createValue(`${formatNumber(delayMs)} ms`, delayMs > LAG_MARGIN_MS);

/**
 * @param {string[]} headings
 * @param {(string | Node)[][]} rows
 */
function createTable(headings, rows) {
  /** @type {(tag: string, cells: (string | Node)[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement("tr", cells.map((cell) => createElement(tag, [cell])));
  return createElement("table", [createRow("th", headings), ...rows.map((row) => createRow("td", row))]);
}

/**
 * @param {string} text
 * @param {boolean} isGood
 */
function renderState(text, isGood) {
  Object.assign(getElement("state"), { textContent: text, className: isGood ? "good" : "bad" });
}

/** @param {Overview} overview */
function renderSummary({ cluster_name, regions, refusal, status }) {
  const identity = `${cluster_name}, node ${status.node} in ${regions[status.node]}`;
  getElement("identity").textContent = identity;
  document.title = `Dimora: ${identity}`;
  renderState(refusal ? `Refusing writes: ${refusal}` : "Accepting transfers", !refusal);
  const margin = status.voting_node_count - status.quorum;
  const cooldownS = Math.ceil(status.watchdog.cooldown_remaining_ms / 1000);
  /** @type {[string, string | Node][]} */
  const figures = [
    ["Master primary", `node ${status.master_primary}`],
    ["View", formatNumber(status.view)],
    ["Voting nodes", `${status.voting_node_count} of ${status.nodes.length}`],
    ["Margin to the quorum", createValue(String(margin), margin <= 0)],
    ["Block height", formatNumber(status.block_height)],
    ["Watchdog cooldown", cooldownS > 0 ? `${cooldownS} s` : "none"],
  ];
  getElement("summary").replaceChildren(
    ...figures.map(([name, value]) => createElement("div", [createElement("dt", [name]), createElement("dd", [value])])),
  );
}

/** @param {Overview} overview */
function renderTables({ regions, bank_names, status }) {
  const instanceRows = status.watchdog.instances.map((measurement, index) => [
    index === 0 ? "master" : `backup ${index}`,
    `node ${status.instances[index].primary}`,
    formatNumber(measurement.transfers_per_s),
    createDelay(measurement.lag_ms),
  ]);
  getElement("instances").replaceChildren(createTable(["Instance", "Primary", "Transfers/s", "Lag"], instanceRows));

  const bankRows = status.watchdog.worst_banks
    .slice(0, LISTED_BANK_COUNT)
    .map(({ bank, delay_ms }) => [bank_names[bank], createDelay(delay_ms)]);
  getElement("banks").replaceChildren(
    bankRows.length > 0
      ? createTable(["Bank", "Longest recent delay"], bankRows)
      : createElement("p", ["The master has delayed no bank recently."], "note"),
  );

  const nodeRows = status.nodes.map(({ role, block_height }, index) => [
    `node ${index}`,
    regions[index],
    createValue((role ?? "unresponsive").replace("_", " "), role !== "voting"),
    formatNumber(Math.max(0, status.block_height - block_height)),
  ]);
  getElement("nodes").replaceChildren(createTable(["Node", "Region", "Role", "Blocks behind"], nodeRows));
}

/** @param {Sample[]} newSamples */
function renderPlots(newSamples) {
  samples.push(...newSamples);
  const newest = samples.at(-1);
  if (!newest) return;
  samples = samples.filter(({ time }) => time <= newest.time && time > newest.time - PLOT_SPAN_MS);
  /** @type {(className: string, getValue: (sample: Sample) => number) => Series} */
  const createSeries = (className, getValue) => ({
    className,
    points: samples.map((sample) => [sample.time, getValue(sample)]),
  });
  /** @param {keyof Measurement} field */
  const createInstanceSeries = (field) =>
    newest.instances
      .map((_, index) => createSeries(index === 0 ? "master" : "backup", (sample) => sample.instances[index][field]))
      .reverse();
  const markers = samples
    .filter((sample, index) => index > 0 && sample.view > samples[index - 1].view)
    .map(({ time, view }) => ({ time, label: `view ${view - 1} ends` }));
  drawPlot(getElement("rate-plot"), createInstanceSeries("transfers_per_s"), markers, 10);
  const bankSeries = createSeries("bank", (sample) => sample.worst_bank_delay_ms);
  drawPlot(getElement("lag-plot"), [bankSeries, ...createInstanceSeries("lag_ms")], markers, LAG_MARGIN_MS);
}

/** @param {Replacement[]} replacements */
function renderReplacements(replacements) {
  // Rendering an unchanged list would undo what the reader has expanded or selected.
  const views = replacements.map(({ verdict }) => verdict.view).join();
  if (views === renderedViews) return;
  renderedViews = views;
  const entries = replacements.map(({ verdict, explanation }, index) => {
    const time = verdict.time === null ? "" : `, ${new Date(verdict.time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
    const title = `View ${verdict.view}: node ${verdict.old_primary} → node ${verdict.new_primary}, rule ${verdict.rule}${time}`;
    const link = Object.assign(createElement("a", ["Download the signed evidence"]), {
      href: `api/evidence/${verdict.view}`,
      download: `evidence-${verdict.view}.json`,
    });
    const children = [createElement("summary", [title]), createElement("pre", [explanation]), link];
    return Object.assign(createElement("details", children), { open: index === 0 });
  });
  const placeholder = createElement("p", ["The ledger holds no evidence of a recent replacement."], "note");
  getElement("replacements").replaceChildren(...(entries.length > 0 ? entries : [placeholder]));
}

/** @param {string} path */
async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} returned status ${response.status}`);
  return response.json();
}

async function refreshPage() {
  try {
    /** @type {Overview} */
    const overview = await fetchJson(`api/overview?after=${samples.at(-1)?.sequence ?? 0}`);
    renderSummary(overview);
    renderTables(overview);
    renderPlots(overview.samples);
    if (overview.status.view !== lastView.view) lastView = { view: overview.status.view, seenAt: Date.now() };
    const hasNewestEvidence = renderedViews?.split(",")[0] === String(lastView.view - 1);
    if (!hasNewestEvidence && Date.now() < lastView.seenAt + EVIDENCE_TIMEOUT_MS) {
      renderReplacements(await fetchJson("api/replacements"));
    }
  } catch (error) {
    renderState(`The node does not answer, so the data is stale (${error})`, false);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
