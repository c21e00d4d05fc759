// Measures the package against a running devnet. Usage: npm run measure -- NETWORK_FILE [BLOCKS_PER_ROUND]
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { resolve } from "node:path";
import { setTimeout } from "node:timers/promises";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { importLightNode, launchChromium } from "./browser.js";
import { createWalletHandler, listenOnLoopback } from "./server.js";

const VISIT_COUNT = 3;
// Longer than the devnet's default block interval, so each visit has a new block to sample.
const ABSENCE_MS = 5000;
// V8 compiles hot WebAssembly functions again in the background, so the first rounds cost more.
const ROUND_COUNT = 4;

const networkFile = resolve(process.env.INIT_CWD ?? ".", process.argv[2] ?? "network.toml");
const network = readFileSync(networkFile, "utf8");
const blockCount = Number(process.argv[3] ?? 8);
const walletUrl = `http://${await listenOnLoopback(createServer(createWalletHandler(networkFile)).unref())}`;
const context = await launchChromium();
const page = await context.newPage();
const session = await context.browser()?.newBrowserCDPSession();

/** @param {string} label */
async function measureStart(label) {
  const nodeClass = await importLightNode(page, walletUrl);
  const node = await nodeClass.evaluateHandle(async (LightNode, network) => {
    const node = await LightNode.start({ network });
    performance.mark("started");
    await new Promise((resolve) => node.subscribe((verdict) => verdict.status === "available" && resolve(verdict)));
    performance.mark("first verdict");
    return node;
  }, network);
  const marks = await page.evaluate(() =>
    performance.getEntriesByType("mark").map(({ name, startTime }) => `${name} after ${startTime.toFixed()} ms`),
  );
  console.log(`${label}: ${marks.join(", ")}`);
  return node;
}

/**
 * Waits for `count` more blocks, then returns the CPU seconds of all renderer processes, which host the worker.
 * @param {Awaited<ReturnType<typeof measureStart>>} node
 * @param {number} count
 */
async function getCpuSecondsAfterBlocks(node, count) {
  await node.evaluate(async (node, count) => node.waitForHeight((await node.getStatus()).head + count), count);
  const { processInfo = [] } = (await session?.send("SystemInfo.getProcessInfo")) ?? {};
  return processInfo.filter(({ type }) => type === "renderer").reduce((sum, { cpuTime }) => sum + cpuTime, 0);
}

const node = await measureStart("visit 1");
let startSeconds = await getCpuSecondsAfterBlocks(node, 2);
for (let round = 1; round <= ROUND_COUNT; round++) {
  const endSeconds = await getCpuSecondsAfterBlocks(node, blockCount);
  console.log(`CPU per block, round ${round}: ${(((endSeconds - startSeconds) * 1000) / blockCount).toFixed(1)} ms`);
  startSeconds = endSeconds;
}
for (let visit = 2; visit <= VISIT_COUNT; visit++) {
  await page.reload();
  await setTimeout(ABSENCE_MS);
  await measureStart(`visit ${visit}`);
}
await context.close();

const bundle = Buffer.concat(
  readdirSync("dist")
    .filter((name) => /\.(js|wasm)$/.test(name))
    .map((name) => readFileSync(`dist/${name}`)),
);
console.log(
  `bundle: ${bundle.length} bytes, gzip ${gzipSync(bundle, { level: 9 }).length}, Brotli ${brotliCompressSync(bundle).length}`,
);
