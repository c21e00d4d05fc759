// The table of recent blocks.
import { getElement } from "./dom.js";

/** @import { LightNode, Verdict } from "@dasnet/light" */

/** Each status has its own rows, so a flood of uncertified headers displaces no available or rejected block. */
const MAX_ROW_COUNTS = { available: 12, rejected: 5, unknown: 3 };
// A withheld or rejected block has no certificate, so its height may exceed the node's head.
const HEIGHT_RADIUS = 128;

/** @param {Verdict} verdict */
function createRow({ height, headerHash, status, reason }) {
  const row = document.createElement("tr");
  row.insertCell().textContent = String(height);
  row.insertCell().textContent = headerHash?.slice(0, 8) ?? "";
  Object.assign(row.insertCell(), { textContent: status, className: status });
  row.insertCell().textContent = reason;
  return row;
}

/** @param {LightNode} node */
async function listVerdicts(node) {
  const { head } = await node.getStatus();
  const heights = Array.from({ length: 2 * HEIGHT_RADIUS }, (_, index) => head + HEIGHT_RADIUS - index);
  const verdicts = await Promise.all(heights.filter((height) => height > 0).map((height) => node.getVerdict(height)));
  return verdicts.filter(({ headerHash }) => headerHash);
}

/** @param {LightNode} node */
export async function showBlocks(node) {
  const rowCounts = { available: 0, rejected: 0, unknown: 0 };
  const verdicts = (await listVerdicts(node)).filter(({ status }) => rowCounts[status]++ < MAX_ROW_COUNTS[status]);
  getElement("verdicts").replaceChildren(...verdicts.map(createRow));
}
