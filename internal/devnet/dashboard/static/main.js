// Polls the devnet and tracks the selected block.

/** @import { Block, Run } from "./api.js" */
import { fetchBlocks, fetchNodes, fetchSquare } from "./api.js";
import { renderBlocks } from "./blocks.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatHeight, formatLatency, formatNumber, formatSize, noValue } from "./format.js";
import { renderNodes } from "./nodes.js";
import { initializeSquare, renderSquare } from "./square.js";

/** @type {Block[]} */
let blocks = [];
let connected = false;

/**
 * The block that the user selected. It stays after it has left the recent blocks.
 * @type {Block | undefined}
 */
let pinnedBlock;

function getSelectedBlock() {
  return pinnedBlock ?? blocks.findLast((block) => block.reporting > 0);
}

/** @param {string | undefined} headerHash undefined follows the newest block */
function selectBlock(headerHash) {
  pinnedBlock = headerHash ? blocks.find((block) => block.header_hash === headerHash) : undefined;
  getElement("follow").hidden = !pinnedBlock;
  renderBlocks(blocks, getSelectedBlock());
  renderFigures(getSelectedBlock());
  refreshSquare();
}

/** @param {Run} run */
function renderNetwork(run) {
  const parts = [
    run.scenario && `scenario ${run.scenario}`,
    `${run.storage_count} storage nodes`,
    `${run.relay_count} relays`,
    `${formatNumber(run.light_count)} light nodes`,
    `${formatSize(run.block_size_bytes)} every ${formatLatency(run.interval_ns / 1e6)}`,
    ...(run.labels ?? []),
  ];
  updateChildren("network", parts.filter(Boolean).join(" · "));
}

/** @param {Block | undefined} block */
function renderFigures(block) {
  const figures = {
    [pinnedBlock ? "Selected block" : "Newest block"]: block && formatHeight(block),
    "Light nodes online": block && formatNumber(block.light_nodes),
    Available: block && formatNumber(block.available),
    Unknown: block && formatNumber(block.unknown),
    Rejected: block && formatNumber(block.rejected),
    "p99 to available": formatLatency(block?.verdict_p99_ms),
  };
  const cards = Object.entries(figures).map(([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value ?? noValue)),
  );
  updateChildren("figures", ...cards);
}

async function refreshBlocks() {
  const reply = await fetchBlocks().catch(() => undefined);
  connected = reply !== undefined;
  updateChildren(
    "connection",
    createElement("i", connected ? "available" : "rejected"),
    connected ? "Live" : "Disconnected: showing the last data",
  );
  if (!reply) return;
  blocks = reply.blocks;
  pinnedBlock &&= blocks.find((block) => block.header_hash === pinnedBlock?.header_hash) ?? pinnedBlock;
  renderNetwork(reply.run);
  renderFigures(getSelectedBlock());
  renderBlocks(blocks, getSelectedBlock());
}

async function refreshSquare() {
  const headerHash = getSelectedBlock()?.header_hash;
  if (!headerHash) return;
  const square = await fetchSquare(headerHash).catch(() => undefined);
  const block = getSelectedBlock();
  if (block?.header_hash === headerHash) renderSquare(block, square);
}

async function refreshNodes() {
  const nodes = await fetchNodes().catch(() => undefined);
  if (nodes) renderNodes(nodes);
}

/**
 * Repeats refresh while the page is visible. Calls never overlap.
 * @param {() => Promise<unknown>} refresh
 * @param {number} intervalMs
 */
async function startPolling(refresh, intervalMs) {
  try {
    if (!document.hidden) await refresh();
  } finally {
    setTimeout(startPolling, intervalMs, refresh, intervalMs);
  }
}

initializeSquare();
getElement("follow").addEventListener("click", () => selectBlock(undefined));
document.addEventListener("click", ({ target }) => {
  const selectable = target instanceof Element && target.closest("[data-header-hash]");
  if (selectable instanceof HTMLElement) selectBlock(selectable.dataset.headerHash);
});
startPolling(refreshBlocks, 500);
startPolling(async () => connected && refreshSquare(), 1000);
startPolling(refreshNodes, 2000);
