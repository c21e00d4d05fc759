// The form that confirms a payment.
import { getElement, getInput, showError } from "./dom.js";

/** @import { LightNode, Verdict } from "@dasnet/light" */

const OUTCOMES = { unknown: "Waiting", available: "Confirmed", rejected: "Refused" };

let confirmation = new AbortController();

/** @param {Verdict} verdict */
function showConfirmation({ height, headerHash, status, reason }) {
  const names = [height > 0 && `block ${height}`, headerHash && `header ${headerHash.slice(0, 8)}`];
  const output = getElement("confirmation");
  output.textContent = `${OUTCOMES[status]}: ${names.filter(Boolean).join(", ")}: ${reason}`;
  output.className = status;
}

/** Ends the current wait and removes its result, which must never appear under another entry. */
function clearConfirmation() {
  confirmation.abort();
  confirmation = new AbortController();
  getElement("confirmation").textContent = "";
}

/**
 * @param {LightNode} node
 * @param {string} block a height or a header hash
 */
async function confirmPayment(node, block) {
  clearConfirmation();
  const { signal } = confirmation;
  const isHash = block.length >= 64;
  const current = await (isHash ? node.getHeaderVerdict(block) : node.getVerdict(Number(block)));
  signal.throwIfAborted();
  showConfirmation(current);
  const wait = isHash ? node.waitForHeader(block, { signal }) : node.waitForHeight(Number(block), { signal });
  showConfirmation(await wait);
}

/** @param {LightNode} node */
export function initializePaymentForm(node) {
  getInput("block").oninput = clearConfirmation;
  getElement("payment").onsubmit = (event) => {
    event.preventDefault();
    confirmPayment(node, getInput("block").value.trim()).catch(showError);
  };
}
