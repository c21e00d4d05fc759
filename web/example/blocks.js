// The table of recent blocks.
import { getElement } from "./dom.js";

/** @import { Verdict } from "@dasnet/light" */

/** Each status has its own rows, so a flood of uncertified headers displaces no available or rejected block. */
const MAX_ROW_COUNTS = { available: 12, rejected: 5, unknown: 3 };

/** @param {Verdict} verdict */
function createRow({ height, headerHash, status, reason }) {
  const row = document.createElement("tr");
  row.insertCell().textContent = String(height);
  row.insertCell().textContent = headerHash?.slice(0, 8) ?? "";
  Object.assign(row.insertCell(), { textContent: status, className: status });
  row.insertCell().textContent = reason;
  return row;
}

/** @param {Verdict[]} verdicts in ascending order of height */
export function showBlocks(verdicts) {
  const shown = Object.entries(MAX_ROW_COUNTS).flatMap(([status, rowCount]) =>
    verdicts.filter((verdict) => verdict.status === status).slice(-rowCount),
  );
  getElement("verdicts").replaceChildren(...shown.sort((a, b) => b.height - a.height).map(createRow));
}
