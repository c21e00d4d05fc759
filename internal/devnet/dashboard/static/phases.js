// Where the time of the selected block went.

/** @import { Block, Phase } from "./api.js" */
import { createElement, updateChildren } from "./dom.js";
import { formatHeight, formatLatency, formatNumber } from "./format.js";

/**
 * @param {Block} block
 * @param {Phase[]} phases in the order in which half of the nodes finished them
 */
export function renderPhases(block, phases) {
  const axisLimit = Math.max(1, ...phases.flatMap((phase) => listTimes(phase).map((time) => time ?? 0)));
  updateChildren("phases-title", `Where the time of block ${formatHeight(block)} went`);
  updateChildren("phases", ...phases.map((phase) => createRow(phase, axisLimit)));
}

/** @param {Phase} phase */
function listTimes(phase) {
  return [phase.half_ms, phase.p90_ms, phase.last_ms];
}

/**
 * @param {Phase} phase
 * @param {number} axisLimit
 */
function createRow(phase, axisLimit) {
  const bar = createElement("div", "phase-bar");
  const segments = { tail: phase.last_ms, p99: phase.p90_ms, p50: phase.half_ms };
  for (const [className, time] of Object.entries(segments)) {
    const segment = bar.appendChild(createElement("i", time === null ? "infinite" : className));
    segment.style.width = `${(100 * (time ?? axisLimit)) / axisLimit}%`;
  }
  return createElement(
    "tr",
    "",
    createElement("td", "text", `${phase.role}: ${phase.stage}`),
    createElement("td", "wide-only", formatNumber(phase.node_count)),
    createElement("td", "phase-cell", bar),
    ...listTimes(phase).map((time) => createElement("td", "", time === null ? "not yet" : formatLatency(time))),
    createElement("td", "optional note", phase.last_nodes?.[0] ?? ""),
  );
}
