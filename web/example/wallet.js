import { LightNode } from "@dasnet/light";
import { showBlocks } from "./blocks.js";
import { getElement, getInput, showError, waitForRefresh } from "./dom.js";
import { initializePaymentForm } from "./payment.js";

const ON_DEMAND_KEY = "onDemand";

/** @param {import("@dasnet/light").NodeStatus} status */
function showStatus({ connected, onDemand, error, head, backlog, downloadBytes, uploadBytes }) {
  let state = "Not connected";
  if (connected) state = "Connected";
  else if (onDemand && !error) state = "Idle";
  const cause = error && ` (${error})`;
  const kilobytes = Math.round((downloadBytes + uploadBytes) / 1000).toLocaleString("en-US");
  getElement("status").textContent = `${state}${cause}. Head: ${head}. Backlog: ${backlog}. Data: ${kilobytes} kB.`;
  getInput("on-demand").checked = onDemand;
}

/** @param {LightNode} node */
async function refreshPeriodically(node) {
  for (;;) {
    showStatus(await node.getStatus());
    showBlocks(await node.listVerdicts());
    await waitForRefresh();
  }
}

async function startWallet() {
  const response = await fetch("network.toml");
  if (!response.ok) throw new Error(`cannot load network.toml: HTTP status ${response.status}`);
  const network = await response.text();
  // Each devnet has a new ID, and a database belongs to one network.
  const databaseName = `dasnet-${network.match(/^id\W+(\w+)/m)?.[1]}`;
  const node = await LightNode.start({
    network,
    databaseName,
    onDemand: localStorage.getItem(ON_DEMAND_KEY) === "true",
  });

  getInput("on-demand").onchange = () => {
    const { checked } = getInput("on-demand");
    localStorage.setItem(ON_DEMAND_KEY, String(checked));
    node.setOnDemand(checked).catch(showError);
  };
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
