// @ts-check
// Draws time series as SVG.

/** @typedef {{className: string, points: [number, number][]}} Series Points are [time in ms, value]. */
/** @typedef {{time: number, label: string}} Marker */
/**
 * @typedef {object} TimeAxis
 * @property {number} startTime
 * @property {number} endTime It is now, also if every series has ended earlier.
 * @property {Marker[]} markers
 * @property {[number, number][]} outages The start and the end of each period to shade.
 */

const PLOT_MARGIN = { left: 62, right: 16, top: 48, bottom: 24 };
const GRID_LINE_COUNT = 4;
const MIN_SPAN_MS = 30_000;
const TIME_LABEL_SPACING = 70;
/** A line is broken where two points are further apart. */
const MAX_POINT_GAP_MS = 1000;
const LABEL_ROW_COUNT = 3;
const LABEL_ROW_HEIGHT = 14;
/** Of the 11 px monospace font. */
const CHARACTER_WIDTH = 6.8;

/**
 * @param {Element} parent
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function appendShape(parent, tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  parent.append(shape);
}

/**
 * Returns the smallest of 1, 2 or 5 times a power of ten that is at least `value`.
 * @param {number} value
 */
function roundUpStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * Replaces the content of `svg`. Later series are drawn over earlier ones.
 * @param {Element} svg
 * @param {Series[]} series
 * @param {number} minTop The value axis reaches at least this far, so that noise looks small.
 * @param {TimeAxis} timeAxis
 */
function drawPlot(svg, series, minTop, { startTime, endTime, markers, outages }) {
  svg.replaceChildren();
  // The plot then scales with the window, also while no answer redraws it.
  svg.setAttribute("viewBox", `0 0 ${svg.clientWidth} ${svg.clientHeight}`);
  const points = series.flatMap((line) => line.points);
  const spanMs = Math.max(MIN_SPAN_MS, endTime - startTime);
  const maxValue = Math.max(minTop, ...points.map(([, value]) => value));
  const valueStep = roundUpStep(maxValue / (GRID_LINE_COUNT + 1));
  const topValue = Math.ceil(maxValue / valueStep) * valueStep;

  const { left, top } = PLOT_MARGIN;
  const right = svg.clientWidth - PLOT_MARGIN.right;
  const bottom = svg.clientHeight - PLOT_MARGIN.bottom;
  /** @param {number} time */
  const getX = (time) => right - ((endTime - time) / spanMs) * (right - left);
  /** @param {number} value */
  const getY = (value) => bottom - (value / topValue) * (bottom - top);

  for (const [start, end] of outages) {
    const width = Math.max(1, getX(end) - getX(start));
    appendShape(svg, "rect", { class: "outage", x: getX(start), y: top, width, height: bottom - top });
  }
  for (let value = 0; value <= topValue; value += valueStep) {
    const y = getY(value);
    appendShape(svg, "line", { class: "grid", x1: left, x2: right, y1: y, y2: y });
    appendShape(svg, "text", { x: left - 6, y: y + 4, "text-anchor": "end" }, value.toLocaleString("en"));
  }
  const timeStep = roundUpStep((spanMs * TIME_LABEL_SPACING) / Math.max(1, right - left));
  for (let age = 0; age <= spanMs; age += timeStep) {
    const position = { x: getX(endTime - age), y: bottom + 19, "text-anchor": "middle" };
    appendShape(svg, "text", position, `${age === 0 ? "" : "−"}${age / 1000} s`);
  }
  for (const line of series) {
    const commands = line.points.map(([time, value], index) => {
      const isConnected = index > 0 && Math.abs(time - line.points[index - 1][0]) <= MAX_POINT_GAP_MS;
      return `${isConnected ? "L" : "M"}${getX(time).toFixed(1)},${getY(value).toFixed(1)}`;
    });
    appendShape(svg, "path", { class: line.className, d: commands.join("") });
  }
  const visibleMarkers = markers.filter(({ time }) => time <= endTime && time >= endTime - spanMs);
  drawMarkers(svg, visibleMarkers.map(({ time, label }) => ({ x: getX(time), label })), bottom);
}

/**
 * Draws a line for each marker. The earlier ones in `markers` get their labels first, for as long as there is room.
 * @param {Element} svg
 * @param {{x: number, label: string}[]} markers
 * @param {number} bottom
 */
function drawMarkers(svg, markers, bottom) {
  /** @type {[number, number][][]} The occupied spans of each row. */
  const rows = Array.from({ length: LABEL_ROW_COUNT }, () => []);
  const labels = markers.map(({ x, label }) => {
    const width = (label.length + 1) * CHARACTER_WIDTH;
    const end = Math.max(x, width);
    const row = rows.findIndex((spans) => spans.every(([left, right]) => end <= left || right <= end - width));
    const y = row < 0 ? PLOT_MARGIN.top : (LABEL_ROW_COUNT - row - 1) * LABEL_ROW_HEIGHT;
    appendShape(svg, "line", { class: "marker", x1: x, x2: x, y1: y + 2, y2: bottom });
    if (row < 0) return [];
    rows[row].push([end - width, end]);
    return [{ label, position: { x: end - 3, y: y + 11 } }];
  });
  for (const { label, position } of labels.flat()) {
    appendShape(svg, "text", { class: "marker", "text-anchor": "end", ...position }, label);
  }
}
