import { LightNode } from "@dasnet/light";
import { showBlocks } from "./blocks.js";
import { getElement, getInput, showError, waitForRefresh } from "./dom.js";
import { initializeInclusionForm } from "./inclusion.js";
import { initializePaymentForm } from "./payment.js";
import { initializeSettings, loadSettings } from "./settings.js";

/** @param {import("@dasnet/light").NodeStatus} status */
function showStatus({ paused, connected, onDemand, error, head, backlog, downloadBytes, uploadBytes }) {
  let state = "Not connected";
  if (paused) state = "Paused";
  else if (getInput("paused").checked) state = "Pausing: waiting for the other tabs";
  else if (connected) state = "Connected";
  else if (onDemand && !error) state = "Idle";
  const cause = error && !paused ? ` (${error})` : "";
  const kilobytes = Math.round((downloadBytes + uploadBytes) / 1000).toLocaleString("en-US");
  getElement("status").textContent = `${state}${cause}. Head: ${head}. Backlog: ${backlog}. Data: ${kilobytes} kB.`;
}

/** @param {LightNode} node */
async function refreshPeriodically(node) {
  for (;;) {
    showStatus(await node.getStatus());
    // The table must not delay the next status.
    const tableUpdate = node.listVerdicts().then(showBlocks, showError);
    await Promise.race([tableUpdate, waitForRefresh()]);
    await waitForRefresh();
  }
}

async function startWallet() {
  const response = await fetch("network.toml");
  if (!response.ok) throw new Error(`cannot load network.toml: HTTP status ${response.status}`);
  const network = await response.text();
  // Each devnet has a new ID, and a database belongs to one network.
  const databaseName = `dasnet-${network.match(/^id\W+(\w+)/m)?.[1]}`;
  const node = await LightNode.start({ network, databaseName, ...loadSettings() });

  initializeSettings(node);
  initializePaymentForm(node);
  initializeInclusionForm(node);
  getElement("controls").removeAttribute("disabled");
  refreshPeriodically(node).catch((error) => showFailure("The light node has stopped.", error));
}

/**
 * @param {string} summary
 * @param {Error} error
 */
function showFailure(summary, error) {
  getElement("status").textContent = summary;
  getElement("controls").setAttribute("disabled", "");
  showError(error);
}

startWallet().catch((error) => showFailure("The light node failed to start.", error));
