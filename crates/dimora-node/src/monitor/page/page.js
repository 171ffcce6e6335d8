// @ts-check
// Polls the node and renders its status.

/** @typedef {{transfers_per_s: number, lag_ms: number}} Measurement */
/**
 * @typedef {object} Sample
 * @property {number} sequence
 * @property {number} time
 * @property {Measurement[]} instances
 * @property {number} worst_bank_delay_ms
 * @property {number | null} settled_per_s
 * @property {number} refused_per_s
 * @property {number | null} max_wait_ms
 * @property {boolean} is_refusing_writes
 */
/**
 * @typedef {object} Service
 * @property {string} version
 * @property {{settled_per_s: number, rejected_per_s: number, repeated_per_s: number} | null} rates
 * @property {number} refused_per_s
 * @property {number} max_wait_ms
 * @property {number} oldest_block_height
 * @property {number | null} backup_age_s
 */
/**
 * @typedef {object} Status
 * @property {number} node
 * @property {string} role
 * @property {number} view
 * @property {number} master_primary
 * @property {number} block_height
 * @property {number} voting_node_count
 * @property {number} quorum
 * @property {boolean} is_measuring
 * @property {{primary: number}[]} instances
 * @property {{role: string | null, block_height: number, service: Service | null}[]} nodes
 * @property {{instances: Measurement[], worst_banks: {bank: number, delay_ms: number}[], cooldown_remaining_ms: number}} watchdog
 */
/**
 * @typedef {object} Overview
 * @property {string} cluster_name
 * @property {string[]} regions
 * @property {{state: string, headline: string, detail: string}} health
 * @property {string[]} problems
 * @property {Status} status
 * @property {number} ledger_height
 * @property {number} quorum_margin
 * @property {Record<number, string>} bank_names
 * @property {Sample[]} samples
 * @property {{view: number, kind: string, time: number | null}[]} markers
 */

const POLL_INTERVAL_MS = 500;
const STALE_AGE_MS = 2000;
const PLOT_SPAN_MS = 120_000;
const LISTED_BANK_COUNT = 8;
/** The watchdog's margin: the master is late above this lag. */
const LAG_MARGIN_MS = 250;
const MAX_NORMAL_WAIT_MS = 1000;
const UNKNOWN = "–";

/** @type {Sample[]} */
let samples = [];
let answeredAt = Date.now();

/**
 * @param {number} delayMs
 * @param {number} limitMs
 */
const createDelay = (delayMs, limitMs) => createValue(`${formatNumber(delayMs)}\u00a0ms`, delayMs > limitMs);
/**
 * A node without rates admits no request, so it cannot tell how long banks wait.
 * @param {Service} service
 */
const createWait = (service) => (service.rates ? createDelay(service.max_wait_ms, MAX_NORMAL_WAIT_MS) : UNKNOWN);
/** @param {Service} service */
const createRefusals = (service) => createValue(formatNumber(service.refused_per_s), service.refused_per_s > 0);
/** @param {string | null} role */
const formatRole = (role) => (role ?? "unresponsive").replace("_", " ");

/**
 * @param {string} headline
 * @param {string} detail
 * @param {"good" | "warning" | "bad"} level
 */
function renderState(headline, detail, level) {
  renderInto("state", `${{ good: "✓", warning: "⚠", bad: "✕" }[level]} ${headline}`);
  getElement("state").className = level;
  renderInto("detail", detail);
}

/**
 * A starting node has had no time to hear its peers, so it reports no fault of theirs.
 * @param {Status} status
 */
function describeMissingNodes({ role: ownRole, node: ownIndex, nodes }) {
  if (ownRole === "starting") {
    const unreached = nodes.flatMap(({ role }, index) => (role === null && index !== ownIndex ? [index] : []));
    const reachedCount = nodes.length - 1 - unreached.length;
    const names = unreached.length > 0 ? ` Not yet: node ${unreached.join(", ")}.` : "";
    return createValue(`It has reached ${reachedCount} of its ${nodes.length - 1} peers so far.${names}`, false);
  }
  const roles = [...new Set(nodes.map(({ role }) => role))].filter((role) => role !== "voting");
  const groups = roles.map((role) => {
    const indexes = nodes.flatMap((node, index) => (node.role === role ? [index] : []));
    return `${indexes.length > 1 ? "nodes" : "node"} ${indexes.join(", ")} (${formatRole(role)})`;
  });
  const text = groups.length > 0 ? `Missing: ${groups.join("; ")}.` : `All ${nodes.length} nodes vote.`;
  return createValue(text, groups.length > 0);
}

/** @param {Overview} overview */
function renderVerdict({ cluster_name, regions, health, problems, status }) {
  const identity = `${cluster_name}, node ${status.node} in ${regions[status.node]}`;
  renderInto("identity", identity);
  document.title = `${health.headline}: ${identity}`;
  const level = health.state === "flowing" ? "good" : health.state === "delayed" ? "warning" : "bad";
  renderState(health.headline, health.detail, level);
  renderInto("missing", describeMissingNodes(status));
  renderInto("problems", ...problems.map((problem) => createElement("li", [createValue(problem, true)])));
}

/** @param {Overview} overview */
function renderSummary({ status, quorum_margin: margin }) {
  const service = /** @type {Service} */ (status.nodes[status.node].service);
  const { rates } = service;
  const cooldownS = Math.ceil(status.watchdog.cooldown_remaining_ms / 1000);
  /** @type {[string, Child][]} */
  const figures = [
    ["Settled transfers/s", rates ? formatNumber(rates.settled_per_s) : UNKNOWN],
    ["Rejected/s; repeated/s", rates ? [rates.rejected_per_s, rates.repeated_per_s].map(formatNumber).join("; ") : UNKNOWN],
    ["Requests refused here/s", createRefusals(service)],
    ["Longest wait for a receipt here", createWait(service)],
    ["Voting nodes", createValue(`${status.voting_node_count} of ${status.nodes.length}, margin ${margin}`, margin <= 0)],
    ["Master primary", `node ${status.master_primary}, view ${formatNumber(status.view)}`],
    ["Block height", formatNumber(status.block_height)],
    ["Watchdog cooldown", cooldownS > 0 ? `${cooldownS} s` : "none"],
  ];
  renderInto(
    "summary",
    ...figures.map(([name, value]) => createElement("div", [createElement("dt", [name]), createElement("dd", [value])])),
  );
}

/** @param {Overview} overview */
function renderWatchdog({ bank_names, status }) {
  const instanceRows = status.watchdog.instances.map((measurement, index) => [
    index === 0 ? "master" : `backup ${index}`,
    `node ${status.instances[index].primary}`,
    status.is_measuring ? formatNumber(measurement.transfers_per_s) : UNKNOWN,
    status.is_measuring ? createDelay(measurement.lag_ms, LAG_MARGIN_MS) : UNKNOWN,
  ]);
  const table = createTable(["Instance", "Primary", "Ordered/s", "Lag"], instanceRows);
  renderInto("instances", table, createNote("Ordered transfers include repeats and rejections."));

  const bankRows = status.watchdog.worst_banks
    .slice(0, LISTED_BANK_COUNT)
    .map(({ bank, delay_ms }) => [bank_names[bank], createDelay(delay_ms, LAG_MARGIN_MS)]);
  const note = status.is_measuring ? "The master has delayed no bank recently." : "Measured only while this node votes in a quorum.";
  renderInto("banks", bankRows.length > 0 ? createTable(["Bank", "Longest recent delay"], bankRows) : createNote(note));
}

/** @param {Overview} overview */
function renderNodes({ regions, ledger_height, status }) {
  /** @param {number | null} ageS */
  const formatBackupAge = (ageS) => (ageS === null ? "none" : `${(ageS / 3600).toFixed(1)} h ago`);
  const rows = status.nodes.map(({ role, block_height, service }, index) => {
    const height = index === status.node ? status.block_height : block_height;
    return [
      `node ${index}`,
      regions[index],
      role === null && status.role === "starting" ? "not reached yet" : createValue(formatRole(role), role !== "voting"),
      service?.version ?? UNKNOWN,
      role === null ? UNKNOWN : formatNumber(Math.max(0, ledger_height - height)),
      service ? createWait(service) : UNKNOWN,
      service ? createRefusals(service) : UNKNOWN,
      service ? formatNumber(service.oldest_block_height) : UNKNOWN,
      service ? formatBackupAge(service.backup_age_s) : UNKNOWN,
    ];
  });
  const headings = ["Node", "Region", "Role", "Version", "Blocks behind", "Longest wait", "Refused/s", "Oldest block", "Backup"];
  renderInto("nodes", createTable(headings, rows));
}

/** Returns each run of samples in which the node refused writes, up to the sample that ends it. */
function listOutages() {
  /** @type {[number, number][]} */
  const outages = [];
  samples.forEach(({ time, is_refusing_writes }, index) => {
    if (samples[index - 1]?.is_refusing_writes) outages[outages.length - 1][1] = time;
    else if (is_refusing_writes) outages.push([time, time]);
  });
  return outages;
}

/** @param {Overview} overview */
function renderPlots(overview) {
  samples.push(...overview.samples);
  const newest = samples.at(-1);
  if (!newest) return;
  samples = samples.filter(({ time }) => time <= newest.time && time > newest.time - PLOT_SPAN_MS);
  /** @type {(className: string, getValue: (sample: Sample) => number | undefined) => Series} */
  const createSeries = (className, getValue) => ({
    className,
    points: samples.flatMap((sample) => {
      const value = getValue(sample);
      return value === undefined ? [] : [[sample.time, value]];
    }),
  });
  /** @param {keyof Measurement} field */
  const createInstanceSeries = (field) =>
    overview.status.instances
      .map((_, index) => createSeries(index === 0 ? "master" : "backup", (sample) => sample.instances[index]?.[field]))
      .reverse();
  /** @param {{kind: string}} marker */
  const getRank = ({ kind }) => Number(kind !== "replacement");
  const markers = overview.markers
    .toSorted((a, b) => getRank(a) - getRank(b) || b.view - a.view)
    .flatMap(({ view, kind, time }) => (time === null ? [] : [{ time, label: `view ${view} ${kind}` }]));
  /** @type {TimeAxis} */
  const timeAxis = { startTime: samples[0].time, endTime: newest.time, markers, outages: listOutages() };
  const rates = [
    createSeries("settled", (sample) => sample.settled_per_s ?? undefined),
    ...createInstanceSeries("transfers_per_s"),
    createSeries("refused", (sample) => sample.refused_per_s),
  ];
  drawPlot(getElement("rate-plot"), rates, 10, timeAxis);
  const delays = [
    createSeries("settled", (sample) => sample.max_wait_ms ?? undefined),
    createSeries("bank", (sample) => (sample.instances.length > 0 ? sample.worst_bank_delay_ms : undefined)),
    ...createInstanceSeries("lag_ms"),
  ];
  drawPlot(getElement("lag-plot"), delays, LAG_MARGIN_MS, timeAxis);
}

/** It has a timer of its own, because a request to a frozen node takes seconds to fail. */
function renderStaleness() {
  const ageMs = Date.now() - answeredAt;
  document.body.classList.toggle("stale", ageMs > STALE_AGE_MS);
  if (ageMs <= STALE_AGE_MS) return;
  document.title = "The node does not answer";
  renderState(document.title, `The figures below are stale: ${Math.floor(ageMs / 1000)} s old.`, "bad");
}

async function refreshOverview() {
  /** @type {Overview} */
  const overview = await fetchJson(`api/overview?after=${samples.at(-1)?.sequence ?? 0}`);
  answeredAt = Date.now();
  currentView = overview.status.view;
  for (const render of [renderVerdict, renderSummary, renderWatchdog, renderNodes, renderPlots]) render(overview);
}

/** @param {() => Promise<void>} refresh */
async function pollForever(refresh) {
  for (;;) {
    await refresh().catch(console.warn);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

setInterval(renderStaleness, POLL_INTERVAL_MS / 2);
pollForever(refreshOverview);
pollForever(refreshViewEnds);
