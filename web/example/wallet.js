import { LightNode } from "@dasnet/light";
import { showBlocks } from "./blocks.js";
import { getElement, getInput, showError } from "./dom.js";
import { initializePaymentForm } from "./payment.js";

const REFRESH_INTERVAL_MS = 1000;

/** @param {LightNode} node */
async function refreshPeriodically(node) {
  for (;;) {
    const { connected, head, backlog } = await node.getStatus();
    getElement("status").textContent =
      `${connected ? "Connected" : "Not connected"}. Head: ${head}. Backlog: ${backlog}.`;
    await showBlocks(node);
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

async function startWallet() {
  const response = await fetch("network.toml");
  if (!response.ok) throw new Error(`cannot load network.toml: HTTP status ${response.status}`);
  const network = await response.text();
  // Each devnet has a new ID, and a database belongs to one network.
  const node = await LightNode.start({ network, databaseName: `dasnet-${network.match(/^id\W+(\w+)/m)?.[1]}` });

  getInput("paused").onchange = () => (getInput("paused").checked ? node.pause() : node.resume()).catch(showError);
  initializePaymentForm(node);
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
