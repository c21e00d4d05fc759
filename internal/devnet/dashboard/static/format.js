// Text for numbers and blocks.

export const noValue = "–";

/** @param {number} count */
export function formatNumber(count) {
  return count.toLocaleString("en-US", { maximumFractionDigits: 1 });
}

/** @param {number | null | undefined} milliseconds */
export function formatLatency(milliseconds) {
  if (typeof milliseconds !== "number") return noValue;
  return milliseconds < 1000 ? `${Math.ceil(milliseconds)} ms` : `${Math.ceil(milliseconds / 10) / 100} s`;
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  if (byteCount >= 2 ** 20) return `${formatNumber(byteCount / 2 ** 20)} MiB`;
  return byteCount >= 1024 ? `${formatNumber(byteCount / 1024)} KiB` : `${byteCount} B`;
}

/** @param {import("./api.js").Block} block */
export function formatHeight(block) {
  if (block.height === 0) return block.error ? "failed" : "pending";
  return block.variant ? `${block.height}.${block.variant}` : `${block.height}`;
}

/** @param {Record<string, number>} counts */
export function formatCounts(counts) {
  return Object.entries(counts)
    .map(([name, count]) => `${name} (${formatNumber(count)})`)
    .join(", ");
}

/** @param {import("./api.js").Block} block */
export function formatBehavior(block) {
  return block.released ? `${block.behavior}, released` : block.behavior;
}
