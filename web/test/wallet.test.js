import assert from "node:assert/strict";
import { createServer } from "node:http";
import { after, before, describe, it } from "node:test";
import { launchChromium } from "../tools/browser.js";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";
import { Devnet } from "./devnet.js";
import { TIMEOUT_MS } from "./wait.js";

// The honest blocks let the wallet connect. None is certified after them, and the last block only keeps the devnet up.
const HONEST_BLOCK_COUNT = 12;
const SCENARIO = `version = 1
block = [
  { behavior = "honest", count = ${HONEST_BLOCK_COUNT} },
  { behavior = "bad-encoding" },
  { behavior = "honest", gap = "10m" },
]
`;

describe("the example wallet", { timeout: 5 * TIMEOUT_MS }, () => {
  const devnet = new Devnet();
  /** @type {import("playwright-core").Page} */
  let page;

  /** @param {string} status */
  const listHeights = async (status) =>
    (await page.locator(`tr:has(.${status}) td:first-child`).allInnerTexts()).map(Number);

  /** @param {string | number} block */
  async function submitBlock(block) {
    await page.getByLabel("Height or header hash").fill(String(block));
    await page.getByRole("button", { name: "Confirm" }).click();
  }

  before(async () => {
    page = await (await launchChromium()).newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    await devnet.start({ flags: "--light 0 --retention 1h", scenario: SCENARIO });
    const server = createServer(createWalletHandler(devnet.getPath("devnet/network.toml")));
    await page.goto(`http://${await listenOnLoopback(server.unref())}`);
  });
  after(() => Promise.all([page.context().close(), devnet.stop()]));

  it("keeps available and rejected blocks in the table under a flood of uncertified headers", async () => {
    // Relays announce too few uncertified headers to fill the table, so a fake node supplies them.
    const statuses = await page.evaluate(async (moduleUrl) => {
      const { showBlocks } = await import(moduleUrl);
      /** @param {number} height */
      const getVerdict = (height) => ({
        height,
        headerHash: "00",
        status: ["available", "rejected"][height - 1] ?? "unknown",
      });
      await showBlocks({ getStatus: () => ({ head: 1 }), getVerdict });
      return Array.from(document.querySelectorAll("td[class]"), (cell) => cell.className);
    }, "/blocks.js");
    assert.deepEqual(statuses, ["unknown", "unknown", "unknown", "rejected", "available"]);
  });

  it("shows a rejected block above the head after a reload", async () => {
    await page.locator("td.rejected").waitFor();
    await page.reload();
    await page.locator("td.rejected").waitFor();
    assert.deepEqual(await listHeights("rejected"), [HONEST_BLOCK_COUNT + 1]);
  });

  it("names the block that it confirms or refuses, and clears the result under an invalid entry", async () => {
    await submitBlock(HONEST_BLOCK_COUNT + 1);
    await page.getByText(`Refused: block ${HONEST_BLOCK_COUNT + 1}, header `).waitFor();
    await submitBlock(HONEST_BLOCK_COUNT);
    await page.getByText(`Confirmed: block ${HONEST_BLOCK_COUNT}, header `).waitFor();
    await submitBlock("not a height");
    assert.equal(await page.locator("#confirmation").innerText(), "");
  });

  it("says that a start failed, and why", async () => {
    await page.route("**/network.toml", (route) => route.fulfill({ body: "version = 99" }));
    await page.reload();
    await page.getByText("The light node failed to start.").waitFor();
    assert.match(await page.getByRole("alert").innerText(), /network file/);
  });
});
