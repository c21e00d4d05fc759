// Polls the devnet and tracks the selected block.

/** @import { Block, BlockList, Square } from "./api.js" */
import { fetchBlocks, fetchNodes, fetchPhases, fetchSquare } from "./api.js";
import { renderBlocks } from "./blocks.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatHeight, formatLatency, formatNumber, formatSize, noValue } from "./format.js";
import { renderNodes, renderOutageHistory } from "./nodes.js";
import { renderPhases } from "./phases.js";
import { initializeSquare, renderSquare, scrollToSquare } from "./square.js";

/** @type {Block[]} */
let blocks = [];
/** Whether the square shows the newest block even if an older one was attacked. */
let isFollowingNewest = false;

/**
 * The last square received for each listed header hash, which stays on display after the devnet has stopped.
 * @type {Map<string, Square>}
 */
const squares = new Map();

/**
 * The block that the user selected. It stays after it has left the recent blocks.
 * @type {Block | undefined}
 */
let pinnedBlock;

/** Returns the newest attacked block, and prefers one whose attack is still in effect. */
function findAttackedBlock() {
  const attacked = blocks.filter((block) => !block.honest && block.sequence >= 0 && block.header_hash);
  return attacked.findLast((block) => block.available === 0) ?? attacked.at(-1);
}

function findNewestSquareBlock() {
  const signed = blocks.filter((block) => block.header_hash);
  return signed.findLast((block) => !block.is_sampling) ?? signed.at(-1);
}

function getSelectedBlock() {
  return pinnedBlock ?? (isFollowingNewest ? undefined : findAttackedBlock()) ?? findNewestSquareBlock();
}

/** @param {string | undefined} headerHash undefined follows the newest block */
async function selectBlock(headerHash) {
  pinnedBlock = headerHash ? blocks.find((block) => block.header_hash === headerHash) : undefined;
  isFollowingNewest = !headerHash;
  renderSelection();
  await Promise.all([refreshSquare(), refreshPhases()]);
  scrollToSquare();
}

function renderSelection() {
  const selected = getSelectedBlock();
  getElement("follow").hidden = !pinnedBlock && selected === findNewestSquareBlock();
  renderBlocks(blocks, selected);
}

/** @param {BlockList} blockList */
function renderNetwork({ run, has_load }) {
  const parts = [
    run.scenario && `scenario ${run.scenario}`,
    `${run.storage_count} storage nodes`,
    `${run.relay_count} relays`,
    `${formatNumber(run.light_count)} light nodes`,
    has_load
      ? `${formatSize(run.block_size_bytes)} every ${formatLatency(run.interval_ns / 1e6)}`
      : "no load: only the blocks that you submit",
    ...(run.labels ?? []),
  ];
  updateChildren("network", parts.filter(Boolean).join(" · "));
}

/** @param {BlockList} blockList */
function renderStall({ overdue_count, overdue_age_ms }) {
  const subject = overdue_count === 1 ? "1 honest block is" : `${formatNumber(overdue_count)} honest blocks are`;
  updateChildren("stall", `${subject} overdue. The oldest was submitted ${Math.floor(overdue_age_ms / 1000)} s ago.`);
  getElement("stall").hidden = overdue_count === 0;
}

/** @param {Block | undefined} block */
function renderFigures(block) {
  const figures = {
    "Latest block": block && formatHeight(block),
    "Light nodes online": block && formatNumber(block.light_nodes),
    Available: block && formatNumber(block.available),
    Unknown: block && formatNumber(block.unknown),
    Rejected: block && formatNumber(block.rejected),
    "p99 to available":
      block?.honest && block.unknown > 0 && block.verdict_p99_ms === null
        ? "not reached"
        : formatLatency(block?.verdict_p99_ms),
  };
  const cards = Object.entries(figures).map(([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value ?? noValue)),
  );
  updateChildren("figures", ...cards);
}

/**
 * @param {string} colorClass
 * @param {string} text
 */
function renderConnection(colorClass, text) {
  updateChildren("connection", createElement("i", colorClass), text);
}

async function refreshBlocks() {
  const reply = await fetchBlocks().catch(() => undefined);
  if (!reply) return renderConnection("rejected", "Disconnected: showing the last data");
  if (reply.has_ended) renderConnection("unknown", "Run ended: showing its final state");
  else renderConnection("available", "Live");
  blocks = reply.blocks;
  pinnedBlock &&= blocks.find((block) => block.header_hash === pinnedBlock?.header_hash) ?? pinnedBlock;
  for (const headerHash of squares.keys()) {
    if (![pinnedBlock, ...blocks].some((block) => block?.header_hash === headerHash)) squares.delete(headerHash);
  }
  renderNetwork(reply);
  renderFigures(reply.latest ?? undefined);
  renderStall(reply);
  renderOutageHistory(reply.outages);
  renderSelection();
}

async function refreshSquare() {
  const headerHash = getSelectedBlock()?.header_hash;
  if (!headerHash) return;
  const square = await fetchSquare(headerHash).catch(() => undefined);
  if (square) squares.set(headerHash, square);
  const block = getSelectedBlock();
  if (block?.header_hash === headerHash) renderSquare(block, squares.get(headerHash));
}

async function refreshPhases() {
  const headerHash = getSelectedBlock()?.header_hash;
  const phases = headerHash && (await fetchPhases(headerHash).catch(() => undefined));
  const block = getSelectedBlock();
  if (phases && block?.header_hash === headerHash) renderPhases(block, phases);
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
startPolling(refreshSquare, 1000);
startPolling(refreshPhases, 500);
startPolling(refreshNodes, 2000);
