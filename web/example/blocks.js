// The table of recent blocks.
import { getElement, setText, showError } from "./dom.js";

/** @import { Verdict } from "@dasnet/light" */

const RECENT_ROW_COUNT = 20;
/** The latest blocks of each final status stay in the table, so a flood of uncertified headers cannot displace them. */
const FINAL_ROW_COUNT = 5;
const COPY_FEEDBACK_MS = 1500;

/**
 * The displayed rows by header hash. Reusing them keeps the focus and the text selection across refreshes.
 * @type {Map<string | null, HTMLTableRowElement>}
 */
let rowsByHash = new Map();

/** @param {Verdict} verdict */
function createCopyButton({ height, headerHash }) {
  const button = document.createElement("button");
  button.textContent = "Copy";
  button.ariaLabel = `Copy the header hash of block ${height}`;
  button.title = headerHash ?? "";
  const showFeedback = () => {
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy"), COPY_FEEDBACK_MS);
  };
  button.onclick = () => navigator.clipboard.writeText(button.title).then(showFeedback, showError);
  return button;
}

/** @param {Verdict} verdict */
function createRow(verdict) {
  const row = document.createElement("tr");
  row.insertCell().append(String(verdict.height));
  row.insertCell().append(`${verdict.headerHash?.slice(0, 8)}…`, createCopyButton(verdict));
  return row;
}

/** @param {Verdict} verdict */
function renderRow(verdict) {
  const row = rowsByHash.get(verdict.headerHash) ?? createRow(verdict);
  const statusCell = row.cells[2] ?? row.insertCell();
  statusCell.className = verdict.status;
  setText(statusCell, verdict.status);
  setText(row.cells[3] ?? row.insertCell(), verdict.reason);
  return row;
}

/**
 * Returns a row that counts what lies between two displayed verdicts, or no row if they are adjacent.
 * @param {Verdict[]} verdicts
 * @param {number} lowerIndex -1 below the oldest displayed verdict
 * @param {number} upperIndex
 */
function createOmissionRows(verdicts, lowerIndex, upperIndex) {
  const counts = { available: 0, rejected: 0, unknown: 0, "without a header": 0 };
  for (const { status } of verdicts.slice(lowerIndex + 1, upperIndex)) counts[status]++;
  verdicts.slice(Math.max(lowerIndex, 0), upperIndex + 1).reduce((lower, upper) => {
    counts["without a header"] += Math.max(0, upper.height - lower.height - 1);
    return upper;
  });
  const parts = Object.entries(counts).flatMap(([name, count]) => (count > 0 ? [`${count} ${name}`] : []));
  if (parts.length === 0) return [];
  const row = document.createElement("tr");
  Object.assign(row.insertCell(), { colSpan: 4, textContent: `Not shown: ${parts.join(", ")}.` });
  return [row];
}

/** @param {Verdict[]} verdicts in ascending order of height */
function selectVerdicts(verdicts) {
  const finalVerdicts = ["available", "rejected"].flatMap((status) =>
    verdicts.filter((verdict) => verdict.status === status).slice(-FINAL_ROW_COUNT),
  );
  return new Set([...finalVerdicts, ...verdicts.slice(-RECENT_ROW_COUNT)]);
}

/**
 * Leaves attached the rows that stay, because detaching a row removes its focus.
 * @param {Element[]} rows
 */
function updateTable(rows) {
  const body = getElement("verdicts");
  for (const row of [...body.children]) {
    if (!rows.includes(row)) row.remove();
  }
  rows.forEach((row, index) => {
    if (body.children[index] !== row) body.insertBefore(row, body.children[index] ?? null);
  });
}

/** @param {Verdict[]} verdicts in ascending order of height */
export function showBlocks(verdicts) {
  rowsByHash = new Map(Array.from(selectVerdicts(verdicts), (verdict) => [verdict.headerHash, renderRow(verdict)]));
  const rows = [];
  let lowerIndex = -1;
  for (const [index, { headerHash }] of verdicts.entries()) {
    const row = rowsByHash.get(headerHash);
    if (!row) continue;
    rows.push(...createOmissionRows(verdicts, lowerIndex, index), row);
    lowerIndex = index;
  }
  updateTable(rows.reverse());
}
