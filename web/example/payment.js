// The form that confirms a payment.
import { PrunedError } from "@dasnet/light";
import { getElement, getInput, showError, waitForRefresh } from "./dom.js";

/** @import { LightNode, Verdict } from "@dasnet/light" */

const OUTCOMES = { unknown: "Waiting", available: "Confirmed", rejected: "Refused" };

let confirmation = new AbortController();

/** @param {Verdict} verdict */
function showConfirmation({ height, headerHash, status, reason }, outcome = OUTCOMES[status]) {
  const names = [height > 0 && `block ${height}`, headerHash && `header ${headerHash.slice(0, 8)}`];
  const output = getElement("confirmation");
  output.textContent = `${outcome}: ${names.filter(Boolean).join(", ")}: ${reason}`;
  output.className = status;
}

/** Ends the current wait and removes its result, which must never appear under another entry. */
function clearConfirmation() {
  confirmation.abort();
  confirmation = new AbortController();
  Object.assign(getElement("confirmation"), { textContent: "", className: "" });
}

/**
 * @param {LightNode} node
 * @param {string} block a height or a header hash
 */
async function confirmPayment(node, block) {
  clearConfirmation();
  const { signal } = confirmation;
  const isHash = block.length >= 64;
  const getVerdict = () => (isHash ? node.getHeaderVerdict(block) : node.getVerdict(Number(block)));
  getElement("confirmation").textContent = "Checking…";
  const wait = isHash ? node.waitForHeader(block, { signal }) : node.waitForHeight(Number(block), { signal });
  try {
    // While the verdict is unknown, its reason changes.
    for (let isFinal = false; !isFinal;) {
      const verdict = (await Promise.race([wait, waitForRefresh()])) ?? (await getVerdict());
      signal.throwIfAborted();
      showConfirmation(verdict);
      isFinal = verdict.status !== "unknown";
    }
  } catch (error) {
    if (!(error instanceof PrunedError)) throw error;
    showConfirmation(error.verdict, "Expired");
  }
}

/** @param {LightNode} node */
export function initializePaymentForm(node) {
  getInput("block").oninput = clearConfirmation;
  getElement("payment").onsubmit = (event) => {
    event.preventDefault();
    confirmPayment(node, getInput("block").value.trim()).catch(showError);
  };
}
