import assert from "node:assert/strict";
import { createServer } from "node:http";
import { after, before, describe, it } from "node:test";
import { launchChromium } from "../tools/browser.js";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";
import { Devnet } from "./devnet.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

/** @import { Page } from "playwright-core" */

// Height 5 stays above the head, and the last block only keeps the devnet running.
const SCENARIO = `version = 1
block = [
  { behavior = "honest" },
  { behavior = "withhold" },
  { behavior = "bad-encoding" },
  { behavior = "honest" },
  { behavior = "bad-encoding" },
  { behavior = "honest", gap = "10m" },
]
`;

/** @param {Devnet} devnet */
async function openWallet(devnet) {
  const page = await (await launchChromium()).newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.clock.install();
  const server = createServer(createWalletHandler(devnet.getPath("devnet/network.toml")));
  await page.goto(`http://${await listenOnLoopback(server.unref())}`);
  return page;
}

/**
 * @param {Page} page
 * @param {string | number} block
 */
async function enterBlock(page, block) {
  await page.getByLabel("Height or header hash").fill(String(block));
  await page.getByRole("button", { name: "Confirm" }).click();
}

/**
 * Fills the table with one verdict per height from 1 on, and returns each row's status or summary.
 * @param {Page} page
 * @param {(string | null)[]} statuses null for a height without a header
 */
function showStatuses(page, statuses) {
  const verdicts = statuses.flatMap((status, index) =>
    status ? [{ height: index + 1, headerHash: String(index).padStart(64, "0"), status }] : [],
  );
  return page.evaluate(
    async ({ moduleUrl, verdicts }) => {
      (await import(moduleUrl)).showBlocks(verdicts);
      const rows = document.querySelectorAll("#verdicts tr");
      return Array.from(rows, (row) => (row.children[2] ?? row).textContent);
    },
    { moduleUrl: "/blocks.js", verdicts },
  );
}

describe("the example wallet", { timeout: 5 * TIMEOUT_MS }, () => {
  const devnet = new Devnet();
  /** @type {Page} */
  let page;

  before(async () => {
    await devnet.start({ flags: "--light 1 --retention 1h", scenario: SCENARIO });
    await waitUntil("height 5 is rejected", () => /block 5 .* 1 rejected/.test(devnet.output));
    page = await openWallet(devnet);
  });
  after(() => Promise.all([page?.context().close(), devnet.stop()]));

  it("shows a rejected block above the head after a reload, in the mode that was selected", async () => {
    const row = page.locator('tr:has(td:text-is("5")):has(.rejected)');
    await row.waitFor();
    // The rejection arrives with a relay's greeting, before the samples of the head.
    await page.locator('tr:has(td:text-is("4")):has(.available)').waitFor();
    await page.getByLabel("Save data").click();
    await page.getByText("Idle.").waitFor();
    await page.reload();
    await row.waitFor();
    assert.match(await page.locator("#status").innerText(), /^Idle\. Head: 4\..* Data: 0 kB/);
  });

  it("judges an honest, a withheld and a mis-encoded block from before its first start", async () => {
    await enterBlock(page, 1);
    await page.getByText("Confirmed: block 1, header ").waitFor();
    await enterBlock(page, 2);
    await page.getByText(/Waiting: block 2, header .* certificates/).waitFor();
    await enterBlock(page, 3);
    await page.getByText("Refused: block 3, header ").waitFor();
  });

  it("clears the result under an invalid entry", async () => {
    await enterBlock(page, 4);
    await page.getByText("Confirmed: block 4").waitFor();
    await enterBlock(page, "not a height");
    assert.equal(await page.locator("#confirmation").innerText(), "");
  });

  it("keeps available and rejected blocks in the table under a flood of uncertified headers", async () => {
    const statuses = ["available", "rejected", ...Array(100).fill("unknown")];
    const expected = [...Array(20).fill("unknown"), "Not shown: 80 unknown.", "rejected", "available"];
    assert.deepEqual(await showStatuses(page, statuses), expected);
  });

  it("shows every recent block, whatever its verdict", async () => {
    const statuses = Array(6).fill(["available", "unknown", "rejected"]).flat();
    assert.deepEqual(await showStatuses(page, statuses), statuses.toReversed());
  });

  it("counts the blocks and heights that the table omits", async () => {
    const statuses = ["unknown", "rejected", null, "available", "unknown", ...Array(20).fill("available")];
    assert.deepEqual((await showStatuses(page, statuses)).slice(20), [
      "Not shown: 1 available, 1 unknown, 1 without a header.",
      "rejected",
      "Not shown: 1 unknown.",
    ]);
  });

  it("copies a whole header hash, and keeps the focus across refreshes", async () => {
    const button = page.getByRole("button", { name: "Copy the header hash of block 3" });
    await button.click();
    await page.getByText("Copied").waitFor();
    const headerHash = await page.evaluate(() => navigator.clipboard.readText());
    await page.getByText("Copied").waitFor({ state: "hidden" });
    assert.ok(await button.evaluate((element) => element === document.activeElement));
    assert.match(headerHash, /^[0-9a-f]{64}$/);
    await enterBlock(page, headerHash);
    await page.getByText(`Refused: block 3, header ${headerHash}`).waitFor();
  });

  it("ends the wait for a mistyped hash and for a withheld block", async () => {
    await enterBlock(page, "ab".repeat(32));
    await page.getByText(/Waiting: header abab.* not been received/).waitFor();
    await page.clock.fastForward(30_000);
    await page.getByText(/Not found after 30 s: header abab.*mistyped.*expired/).waitFor();
    await enterBlock(page, 2);
    await page.getByText("Waiting: block 2").waitFor();
    await page.clock.fastForward(30_000);
    await page.getByText(/Not confirmed after 30 s: block 2.* certificates/).waitFor();
  });

  it("pauses every tab, also after a reload, and says so", async () => {
    await page.getByLabel("Save data").click();
    const secondPage = await page.context().newPage();
    await secondPage.goto(page.url());
    /** @param {RegExp} expected */
    const waitForBothTabs = (expected) =>
      Promise.all([page, secondPage].map((tab) => tab.getByText(expected).waitFor()));
    await waitForBothTabs(/^Connected\./);
    await page.getByLabel("Pause sampling").check();
    await waitForBothTabs(/^Paused\./);
    await secondPage.reload();
    await enterBlock(secondPage, 99);
    await secondPage.getByText("Waiting: block 99: sampling is paused").waitFor();
    await secondPage.getByLabel("Pause sampling").uncheck();
    await waitForBothTabs(/^Connected\./);
    await secondPage.close();
  });

  it("says that a start failed, and why", async () => {
    await page.route("**/network.toml", (route) => route.fulfill({ body: "version = 99" }));
    await page.reload();
    await page.getByText("The light node failed to start.").waitFor();
    assert.match(await page.getByRole("alert").innerText(), /network file/);
  });
});

it("the example wallet says that a pruned block has expired", async (test) => {
  const devnet = new Devnet();
  test.after(() => devnet.stop());
  await devnet.start({ flags: "--light 0 --retention 5s" });
  const page = await openWallet(devnet);
  test.after(() => page.context().close());
  await waitUntil("height 1 has expired", async () => {
    await enterBlock(page, 1);
    const result = page.getByText(": block 1");
    return /^Expired: .*pruned/.test(await result.innerText());
  });
});
