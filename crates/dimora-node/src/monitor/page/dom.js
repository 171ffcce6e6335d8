// @ts-check
// Builds elements, and updates the page in place so that the reader keeps focus and selection.
// Text from the node is inserted as text, never as markup.
"use strict";

/** @typedef {string | Node} Child */

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {number} value */
const formatNumber = (value) => value.toLocaleString("en");
/** @param {number} time */
const formatTime = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/**
 * @param {string} tag
 * @param {Child[]} children
 * @param {Record<string, string>} [attributes]
 */
function createElement(tag, children, attributes = {}) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * A bad value has a sign as well as a colour.
 * @param {string} text
 * @param {boolean} isBad
 */
const createValue = (text, isBad) => createElement("span", [isBad ? `⚠\u00a0${text}` : text], { class: isBad ? "bad" : "" });
/** @param {string} text */
const createNote = (text) => createElement("p", [text], { class: "note" });

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
function createTable(headings, rows) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", cells.map((cell, index) => createElement(tag, [cell], { "data-heading": headings[index] })));
  return createElement("table", [createRow("th", headings), ...rows.map((row) => createRow("td", row))]);
}

/**
 * @param {Text} node
 * @param {string} text
 */
function updateText(node, text) {
  if (node.data === text) return;
  const selection = /** @type {Selection} */ (getSelection());
  const { anchorNode, anchorOffset, focusNode, focusOffset } = selection;
  const oldLength = node.length;
  node.data = text;
  if (!anchorNode || !focusNode || (anchorNode !== node && focusNode !== node)) return;
  /** @type {(owner: Node, offset: number) => number} */
  const mapOffset = (owner, offset) => (owner === node && (offset === oldLength || offset > node.length) ? node.length : offset);
  selection.setBaseAndExtent(anchorNode, mapOffset(anchorNode, anchorOffset), focusNode, mapOffset(focusNode, focusOffset));
}

/** @param {Node} node */
const getIdentity = (node) => `${node.nodeName} ${node instanceof HTMLElement ? node.dataset.key : ""}`;

/**
 * Makes the children of `parent` equal to `children`. A child that has the same tag and `data-key`
 * is updated and never moved. Whether a `details` is open stays the reader's choice.
 * @param {Element} parent
 * @param {Child[]} children
 */
function updateChildren(parent, children) {
  const nodes = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  const identities = new Set(nodes.map(getIdentity));
  for (const child of [...parent.childNodes]) if (!identities.has(getIdentity(child))) child.remove();
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current || getIdentity(current) !== getIdentity(node)) {
      parent.insertBefore(node, current ?? null);
    } else if (current instanceof Text && node instanceof Text) {
      updateText(current, node.data);
    } else if (current instanceof Element && node instanceof Element) {
      for (const { name, value } of node.attributes) {
        if (name !== "open" && current.getAttribute(name) !== value) current.setAttribute(name, value);
      }
      updateChildren(current, [...node.childNodes]);
    }
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild?.remove();
}

/**
 * @param {string} id
 * @param {Child[]} children
 */
const renderInto = (id, ...children) => updateChildren(getElement(id), children);

const REQUEST_TIMEOUT_MS = 3000;

/** @param {string} path */
async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} returned status ${response.status}`);
  return response.json();
}
