// The extended square of one block, one canvas pixel per cell.

/** @import { Block, Defect, Square } from "./api.js" */
import { getElement, updateChildren } from "./dom.js";
import {
  formatBehavior,
  formatCounts,
  formatHeight,
  formatLatency,
  formatNumber,
  formatSize,
  noValue,
} from "./format.js";

// The flags of a cell, mirrored in ../square.go.
const flags = { sampled: 1, withheld: 2, recovered: 4 };
const flagCombinationCount = 8;

// A cell takes the color of the first visible layer whose flags it has.
const layers = [
  { name: "recovered", mask: flags.recovered },
  { name: "hit", mask: flags.sampled | flags.withheld },
  { name: "withheld", mask: flags.withheld },
  { name: "sampled", mask: flags.sampled },
];

const copyFeedbackMs = 1500;
const quadrantHint = "The top left quadrant is the block. The other three are parity.";
const canvas = /** @type {HTMLCanvasElement} */ (getElement("square"));

/** @type {Square | undefined} */
let displayedSquare;
/** @type {Block | undefined} */
let displayedBlock;

export function initializeSquare() {
  updateChildren("square-position", quadrantHint);
  canvas.addEventListener("pointermove", describeCell);
  canvas.addEventListener("pointerleave", () => updateChildren("square-position", quadrantHint));
  getElement("layers").addEventListener("change", drawCells);
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", drawCells);
  getElement("copy-hash").addEventListener("click", copyHeaderHash);
}

/** Scrolls only in the one-column layout of layout.css, in which the square is far above the table. */
export function scrollToSquare() {
  if (matchMedia("(max-width: 1000px)").matches) getElement("square-panel").scrollIntoView();
}

async function copyHeaderHash() {
  const feedback = await navigator.clipboard.writeText(displayedBlock?.header_hash ?? "").then(
    () => "Copied",
    () => "Copy failed",
  );
  updateChildren("copy-hash", feedback);
  setTimeout(updateChildren, copyFeedbackMs, "copy-hash", "Copy");
}

/**
 * @param {Block} block
 * @param {Square | undefined} square undefined if it could not be loaded
 */
export function renderSquare(block, square) {
  displayedSquare = square;
  displayedBlock = block;
  const summary = [
    square
      ? `${square.width} × ${square.width} cells of ${formatSize(square.cell_size)}`
      : "The square could not be loaded",
    block.size_bytes > 0 && `${formatSize(block.size_bytes)} block`,
  ];
  const details = [
    block.released && "The producer withheld the marked cells at first, and then released enough to rebuild the block.",
    block.unknown > 0 && block.unknown_reasons && `Reasons given for unknown: ${formatCounts(block.unknown_reasons)}.`,
    block.rejection_max_ms !== null &&
      `Rejected by the last light node after ${formatLatency(block.rejection_max_ms)}.`,
    square &&
      Object.keys(square.recoveries).length > 0 &&
      `Recovery at storage nodes: ${formatCounts(square.recoveries)}.`,
    block.rebuild_ms !== null && `Rebuilt from honest nodes in ${formatLatency(block.rebuild_ms)}.`,
  ];
  updateChildren("square-title", `Block ${formatHeight(block)}: ${formatBehavior(block)}`);
  updateChildren("header-hash", block.header_hash ?? "");
  getElement("header").hidden = false;
  getElement("square-panel").classList.toggle("released", Boolean(block.released));
  updateChildren("label-withheld", block.released ? "Released or repaired" : "Withheld by the producer");
  updateChildren("label-hit", block.released ? "Sampled after the release" : "Sampled and withheld");
  updateChildren("square-summary", summary.filter(Boolean).join(" · "));
  updateChildren("square-details", details.filter(Boolean).join(" "));
  for (const { name, mask } of layers)
    updateChildren(`count-${name}`, square ? formatCoverage(square.cells, mask) : noValue);
  renderRejection(block, square?.defect);
  markBadLine("bad-row", square?.defect?.row);
  markBadLine("bad-column", square?.defect?.column);
  drawCells();
}

/**
 * @param {Block} block
 * @param {Defect | null | undefined} defect
 */
function renderRejection(block, defect) {
  const sentences = [
    ...Object.entries(block.rejection_reasons ?? {}).map(
      ([reason, count]) => `Rejected by ${formatNumber(count)} of the light nodes: ${reason}.`,
    ),
    defect && describeDefect(defect),
  ].filter(Boolean);
  updateChildren("rejection", sentences.join(" "));
  getElement("rejection").hidden = sentences.length === 0;
}

/** @param {Defect} defect */
function describeDefect({ kind, row, column }) {
  return {
    cell: `The producer changed one cell, so row ${row} and column ${column} do not match their parity.`,
    row: `The producer changed all of row ${row}, so no column matches its parity.`,
    "row-root": `The producer committed to a wrong root for row ${row}.`,
    "column-root": `The producer committed to a wrong root for column ${column}.`,
    padding: `The producer put non-zero padding in row ${row}, column ${column}.`,
  }[kind];
}

/**
 * @param {string} id
 * @param {number | null | undefined} lineIndex
 */
function markBadLine(id, lineIndex) {
  const marker = getElement(id);
  marker.hidden = typeof lineIndex !== "number";
  marker.style.setProperty("--line-index", `${lineIndex}`);
  marker.style.setProperty("--line-size", `${100 / (displayedSquare?.width ?? 1)}%`);
}

/**
 * @param {Uint8Array} cells
 * @param {number} mask
 */
function formatCoverage(cells, mask) {
  const count = cells.reduce((total, cell) => total + Number((cell & mask) === mask), 0);
  return count ? `${formatNumber(count)} (${formatNumber((100 * count) / cells.length)}%)` : "0";
}

/** Returns the RGBA pixel for each combination of flags. */
function createPalette() {
  const style = getComputedStyle(canvas);
  const visibleLayers = layers.filter(({ name }) => getElement(`show-${name}`).matches(":checked"));
  const palette = new Uint32Array(flagCombinationCount);
  for (const cell of palette.keys()) {
    const name = visibleLayers.find(({ mask }) => (cell & mask) === mask)?.name ?? "cell";
    const color = style.getPropertyValue(`--${name}`).trim();
    new DataView(palette.buffer).setUint32(4 * cell, parseInt(`${color.slice(1)}ff`, 16));
  }
  return palette;
}

function drawCells() {
  canvas.width = canvas.height = displayedSquare?.width ?? 1; // Resizing also clears the canvas.
  if (!displayedSquare) return;
  const palette = createPalette();
  const image = new ImageData(canvas.width, canvas.height);
  const pixels = new Uint32Array(image.data.buffer);
  displayedSquare.cells.forEach((cell, index) => (pixels[index] = palette[cell] ?? 0));
  canvas.getContext("2d")?.putImageData(image, 0, 0);
}

/** @param {PointerEvent} event */
function describeCell(event) {
  if (!displayedSquare) return;
  const { width, cells } = displayedSquare;
  /** @param {number} offset */
  const getIndex = (offset) => Math.max(0, Math.min(width - 1, Math.floor((offset * width) / canvas.clientWidth)));
  const row = getIndex(event.offsetY);
  const column = getIndex(event.offsetX);
  const cell = cells[row * width + column] ?? 0;
  const names = Object.entries(flags).flatMap(([name, flag]) => (cell & flag ? [name] : []));
  if (displayedBlock?.released && cell & flags.withheld) names.push("then released");
  const kind = Math.max(row, column) < width / 2 ? "data" : "parity";
  updateChildren("square-position", `Row ${row}, column ${column}: ${[kind, ...names].join(", ")}`);
}
