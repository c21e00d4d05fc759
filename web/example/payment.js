// The form that confirms a payment.
import { PrunedError } from "@dasnet/light";
import { getElement, getInput, setText, showError, waitForRefresh } from "./dom.js";

/** @import { LightNode, Verdict } from "@dasnet/light" */

const OUTCOMES = { unknown: "Waiting", available: "Confirmed", rejected: "Refused" };
/** A wait needs a timeout, because relays cannot tell an expired or mistyped hash from one that does not exist yet. */
const TIMEOUT_SECONDS = 30;

let confirmation = new AbortController();

/** @param {Verdict} verdict */
function showConfirmation({ height, headerHash, status, reason }, outcome = OUTCOMES[status]) {
  const names = [height > 0 && `block ${height}`, headerHash && `header ${headerHash}`];
  const output = getElement("confirmation");
  setText(output, `${outcome}: ${names.filter(Boolean).join(", ")}: ${reason}`);
  output.className = status;
}

/** Ends the current wait and removes its result, which must never appear under another entry. */
function clearConfirmation() {
  confirmation.abort();
  confirmation = new AbortController();
  Object.assign(getElement("confirmation"), { textContent: "", className: "" });
}

/**
 * @param {Verdict} verdict the unknown verdict at the timeout
 * @param {boolean} isConnected
 */
function showTimeout(verdict, isConnected) {
  clearConfirmation();
  if (isConnected && verdict.height === 0) {
    const reason = "the hash is mistyped, or its block has expired or is not published yet";
    showConfirmation({ ...verdict, reason }, `Not found after ${TIMEOUT_SECONDS} s`);
  } else {
    showConfirmation(verdict, `Not confirmed after ${TIMEOUT_SECONDS} s`);
  }
}

/**
 * @param {LightNode} node
 * @param {string} block a height or a header hash
 */
async function confirmPayment(node, block) {
  clearConfirmation();
  const { signal } = confirmation;
  const isHash = block.length >= 64;
  /** @type {(error: Error) => Verdict} */
  const explainTimeout = (error) => {
    if (error.name !== "TimeoutError") throw error;
    return {
      height: isHash ? 0 : Number(block),
      headerHash: isHash ? block : null,
      status: "unknown",
      reason: error.message,
    };
  };
  const getVerdict = () =>
    (isHash ? node.getHeaderVerdict(block) : node.getVerdict(Number(block))).catch(explainTimeout);
  getElement("confirmation").textContent = "Checking…";
  const wait = isHash ? node.waitForHeader(block, { signal }) : node.waitForHeight(Number(block), { signal });
  const deadline = performance.now() + TIMEOUT_SECONDS * 1000;
  try {
    // While the verdict is unknown, its reason changes.
    for (;;) {
      const finalVerdict = await Promise.race([wait, waitForRefresh()]);
      const [verdict, { paused, connected }] = await Promise.all([finalVerdict ?? getVerdict(), node.getStatus()]);
      signal.throwIfAborted();
      if (verdict.status !== "unknown") return showConfirmation(verdict);
      const explained = paused ? { ...verdict, reason: "sampling is paused" } : verdict;
      if (performance.now() >= deadline) return showTimeout(explained, connected);
      showConfirmation(explained);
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
