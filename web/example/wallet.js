import { LightNode } from "@dasnet/light";

/** @import { Verdict } from "@dasnet/light" */

const MAX_ROW_COUNT = 20;
const REFRESH_INTERVAL_MS = 1000;
const CONFIRMATION_TEXT = { unknown: "Waiting", available: "Confirmed", rejected: "Refused" };

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {string} id */
const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

// A withheld or rejected block has no certificate, so its height may exceed the node's head.
let highestHeight = 0;
let confirmation = new AbortController();

/** @param {Error} error */
function showError(error) {
  if (error.name !== "AbortError") getElement("error").textContent = error.message;
}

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
async function showBlocks(node) {
  const { connected, head, firstHeight, backlog } = await node.getStatus();
  getElement("status").textContent =
    `${connected ? "Connected" : "Not connected"}. Head: ${head}. Backlog: ${backlog}.`;
  const heights = Array.from({ length: MAX_ROW_COUNT }, (_, index) => Math.max(head, highestHeight) - index);
  const verdicts = heights
    .filter((height) => height >= Math.max(1, firstHeight))
    .map((height) => node.getVerdict(height));
  getElement("verdicts").replaceChildren(...(await Promise.all(verdicts)).map(createRow));
}

/** @param {Verdict} verdict */
function showConfirmation({ status, reason }) {
  Object.assign(getElement("confirmation"), {
    textContent: `${CONFIRMATION_TEXT[status]}: ${reason}`,
    className: status,
  });
}

/**
 * @param {LightNode} node
 * @param {string} block a height or a header hash
 */
async function confirmPayment(node, block) {
  confirmation.abort();
  const { signal } = (confirmation = new AbortController());
  if (block.length >= 64) {
    showConfirmation(await node.getHeaderVerdict(block));
    showConfirmation(await node.waitForHeader(block, { signal }));
  } else {
    showConfirmation(await node.getVerdict(Number(block)));
    showConfirmation(await node.waitForHeight(Number(block), { signal }));
  }
}

async function startWallet() {
  const response = await fetch("network.toml");
  if (!response.ok) throw new Error(`cannot load network.toml: HTTP status ${response.status}`);
  const network = await response.text();
  // Each devnet has a new ID, and a database belongs to one network.
  const node = await LightNode.start({ network, databaseName: `dasnet-${network.match(/^id\W+(\w+)/m)?.[1]}` });

  const refresh = () => showBlocks(node).catch(showError);
  node.subscribe(({ height }) => {
    highestHeight = Math.max(highestHeight, height);
    if (height === highestHeight) refresh();
  });
  refresh();
  setInterval(refresh, REFRESH_INTERVAL_MS);

  getInput("paused").onchange = () => (getInput("paused").checked ? node.pause() : node.resume()).catch(showError);
  getElement("payment").onsubmit = (event) => {
    event.preventDefault();
    confirmPayment(node, getInput("block").value).catch(showError);
  };
  getElement("controls").removeAttribute("disabled");
}

startWallet().catch(showError);
