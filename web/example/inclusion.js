// The form that checks whether a transaction is in an available batch.
import { PrunedError } from "@dasnet/light";
import { getElement, getInput } from "./dom.js";

const TIMEOUT_SECONDS = 30;

let check = new AbortController();

/** Ends the current check and removes its result, which must never appear under another entry. */
function clearResult() {
  check.abort();
  check = new AbortController();
  showResult("", "");
}

/**
 * @param {string} text
 * @param {string} className
 */
function showResult(text, className) {
  Object.assign(getElement("inclusion-result"), { textContent: text, className });
}

/**
 * @param {Uint8Array} data
 * @param {Uint8Array} sought
 */
function findBytes(data, sought) {
  return data.findIndex((_, start) => sought.every((byte, index) => data[start + index] === byte));
}

/** @param {import("@dasnet/light").LightNode} node */
async function checkInclusion(node) {
  clearResult();
  showResult("Checking…", "");
  const { signal } = check;
  const batch = getInput("batch").value.trim();
  const [height = 0, offset = 0, length] = batch.split(":").map(Number);
  const options = {
    gateway: getInput("gateway").value,
    signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_SECONDS * 1000)]),
  };
  const sought = new TextEncoder().encode(getInput("transaction").value);
  try {
    const inclusion = await (length === undefined
      ? node.readCommitment(batch, options)
      : node.readRange({ height, offset, length }, options));
    signal.throwIfAborted();
    const position = findBytes(inclusion.data, sought);
    const subject = `block ${inclusion.height} is available, and the ${inclusion.data.length} bytes of the batch`;
    if (position < 0) showResult(`Not included: ${subject} lack the transaction`, "rejected");
    else showResult(`Included: ${subject} have the transaction at offset ${inclusion.offset + position}`, "available");
  } catch (error) {
    if (signal.aborted || !(error instanceof Error)) return;
    const cause = error.name === "TimeoutError" ? `no answer within ${TIMEOUT_SECONDS} s` : error.message;
    showResult(`${error instanceof PrunedError ? "Expired" : "Not checked"}: ${cause}`, "unknown");
  }
}

/** @param {import("@dasnet/light").LightNode} node */
export function initializeInclusionForm(node) {
  getElement("inclusion").oninput = clearResult;
  getElement("inclusion").onsubmit = (event) => {
    event.preventDefault();
    void checkInclusion(node);
  };
}
