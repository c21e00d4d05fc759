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
    const verdicts = statuses.map((status, index) => ({ height: index + 1, status }));
    const shown = await page.evaluate(
      async ({ moduleUrl, verdicts }) => {
        (await import(moduleUrl)).showBlocks(verdicts);
        return Array.from(document.querySelectorAll("td[class]"), (cell) => cell.className);
      },
      { moduleUrl: "/blocks.js", verdicts },
    );
    assert.deepEqual(shown, ["unknown", "unknown", "unknown", "rejected", "available"]);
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
