// The latency chart and the table of verdicts.

/** @import { Block } from "./api.js" */
import { createElement, updateChildren } from "./dom.js";
import { formatBehavior, formatHeight, formatLatency, formatNumber } from "./format.js";

const statuses = /** @type {const} */ (["available", "unknown", "rejected"]);
const axisStepCount = 4;
const maxHeightLabelCount = 10;

/**
 * @param {Block[]} blocks oldest first
 * @param {Block | undefined} selected
 */
export function renderBlocks(blocks, selected) {
  /** @type {(element: HTMLElement, block: Block) => HTMLElement} */
  const markSelectable = (element, block) => {
    if (block.header_hash) element.dataset.headerHash = block.header_hash;
    element.classList.toggle("selected", block === selected);
    element.classList.toggle("during-outage", block.is_during_outage);
    return element;
  };
  const axisLimit = computeAxisLimit(blocks);
  const labelInterval = Math.ceil(blocks.length / maxHeightLabelCount);
  renderAxis(axisLimit);
  updateChildren(
    "chart-columns",
    ...blocks.map((block) => markSelectable(createColumn(block, axisLimit, labelInterval), block)),
  );
  updateChildren("blocks", ...blocks.map((block) => markSelectable(createRow(block), block)).reverse());
}

/**
 * Returns the smallest axis length in milliseconds that has round steps and holds every latency.
 * @param {Block[]} blocks
 */
function computeAxisLimit(blocks) {
  const latencies = blocks.map((block) => block.rejection_max_ms ?? block.verdict_p99_ms ?? block.verdict_p50_ms ?? 0);
  const minimumStep = Math.max(40, ...latencies) / axisStepCount;
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  const factor = [1, 1.5, 2, 2.5, 5].find((candidate) => candidate * magnitude >= minimumStep) ?? 10;
  return factor * magnitude * axisStepCount;
}

/** @param {number} axisLimit */
function renderAxis(axisLimit) {
  const lines = Array.from({ length: axisStepCount + 1 }, (_, step) => {
    const line = createElement("div", "", createElement("span", "", formatLatency((axisLimit * step) / axisStepCount)));
    line.style.bottom = `${(100 * step) / axisStepCount}%`;
    return line;
  });
  updateChildren("chart-axis", ...lines);
}

/**
 * @param {Block} block
 * @param {number} axisLimit
 * @param {number} labelInterval
 */
function createColumn(block, axisLimit, labelInterval) {
  const column = createElement("div", "");
  const bars = {
    infinite: block.verdict_p99_ms === null && block.unknown > 0 && !block.is_sampling ? axisLimit : null,
    rejected: block.rejection_max_ms,
    p99: block.verdict_p99_ms,
    p50: block.verdict_p50_ms,
  };
  for (const [className, latency] of Object.entries(bars)) {
    if (latency !== null)
      column.appendChild(createElement("i", className)).style.height = `${(100 * latency) / axisLimit}%`;
  }
  if (block.height > 0 && block.height % labelInterval === 0 && !block.variant)
    column.append(createElement("span", "", formatHeight(block)));
  column.title = `Block ${formatHeight(block)}: p50 ${formatLatency(block.verdict_p50_ms)}, p99 ${formatLatency(block.verdict_p99_ms)}`;
  return column;
}

/** @param {Block} block */
function createVerdictCells(block) {
  if (!block.is_sampling)
    return statuses.map((status) => createElement("td", block[status] ? "" : "note", formatNumber(block[status])));
  return [Object.assign(createElement("td", "note sampling", "sampling…"), { colSpan: statuses.length })];
}

/** @param {Block} block */
function createRow(block) {
  const share = createElement("div", block.is_sampling ? "share sampling" : "share");
  for (const status of statuses) share.appendChild(createElement("span", status)).style.flexGrow = `${block[status]}`;
  const row = createElement(
    "tr",
    "",
    createElement("td", "text", createElement(block.header_hash ? "button" : "span", "", formatHeight(block))),
    createElement("td", "text", formatBehavior(block)),
    createElement("td", "optional", share),
    ...createVerdictCells(block),
    createElement("td", "optional", formatLatency(block.verdict_p50_ms)),
    createElement("td", "wide-only", formatLatency(block.verdict_p99_ms)),
  );
  if (block.error) row.title = block.error;
  return row;
}
