// @ts-check
// Draws time series as SVG.
"use strict";

/** @typedef {{className: string, points: [number, number][]}} Series Points are [time in ms, value]. */
/** @typedef {{time: number, label: string}} Marker */

const PLOT_MARGIN = { left: 52, right: 14, top: 16, bottom: 20 };
const GRID_LINE_COUNT = 4;
const MIN_SPAN_MS = 30_000;
const TIME_LABEL_SPACING = 110;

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
 * @param {Marker[]} markers
 * @param {number} minTop The value axis reaches at least this far, so that noise looks small.
 */
function drawPlot(svg, series, markers, minTop) {
  svg.replaceChildren();
  const points = series.flatMap((line) => line.points);
  if (points.length === 0) return;
  const endTime = Math.max(...points.map(([time]) => time));
  const spanMs = Math.max(MIN_SPAN_MS, ...points.map(([time]) => endTime - time));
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

  for (let value = 0; value <= topValue; value += valueStep) {
    const y = getY(value);
    appendShape(svg, "line", { class: "grid", x1: left, x2: right, y1: y, y2: y });
    appendShape(svg, "text", { x: left - 6, y: y + 4, "text-anchor": "end" }, value.toLocaleString("en"));
  }
  const timeStep = roundUpStep((spanMs * TIME_LABEL_SPACING) / Math.max(1, right - left));
  for (let age = 0; age <= spanMs; age += timeStep) {
    const position = { x: getX(endTime - age), y: bottom + 15, "text-anchor": "middle" };
    appendShape(svg, "text", position, age === 0 ? "now" : `−${age / 1000} s`);
  }
  for (const line of series) {
    const coordinates = line.points.map(([time, value]) => `${getX(time).toFixed(1)},${getY(value).toFixed(1)}`);
    appendShape(svg, "polyline", { class: line.className, points: coordinates.join(" ") });
  }
  for (const { time, label } of markers) {
    const x = getX(time);
    appendShape(svg, "line", { class: "marker", x1: x, x2: x, y1: top - 2, y2: bottom });
    appendShape(svg, "text", { class: "marker", x, y: top - 6, "text-anchor": "end" }, label);
  }
}
