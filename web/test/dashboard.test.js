import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, describe, it } from "node:test";
import { launchChromium } from "../tools/browser.js";
import { Devnet } from "./devnet.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

/** @import { Page } from "playwright-core" */

const SCENARIO = `version = 1
block = [
  { behavior = "withhold", options = { release = "cell", duration = "1s" } },
  { behavior = "bad-encoding", label = "bad-column-root-with-a-long-label", options = { defect = "column-root" } },
  { behavior = "bad-encoding", options = { defect = "row" } },
  { behavior = "honest" },
]
`;

/** @param {Devnet} devnet */
async function openLivePage(devnet) {
  const page = await (await launchChromium()).newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(devnet.output.match(/live page: (\S+)/)?.[1] ?? "");
  return page;
}

/**
 * @param {Page} page
 * @param {string} label
 * @param {number} value
 */
function waitForFigure(page, label, value) {
  return page.locator(`dt:text-is("${label}") + dd:text-is("${value}")`).waitFor();
}

/**
 * @param {Page} page
 * @param {string} selector
 * @returns {Promise<DOMRect>}
 */
function getBounds(page, selector) {
  return page.locator(selector).evaluate((element) => element.getBoundingClientRect().toJSON());
}

describe("the live page after a scenario in a terminal", { timeout: 5 * TIMEOUT_MS }, () => {
  const devnet = new Devnet();
  /** @type {Page} */
  let page;
  /** @type {Awaited<ReturnType<Devnet["start"]>>} */
  let terminal;

  before(async () => {
    terminal = await devnet.start({ flags: "--light 5", scenario: SCENARIO, hasTerminal: true });
    await waitUntil("the run has ended", () => devnet.output.includes("until Ctrl-C"));
    page = await openLivePage(devnet);
  });
  after(() => Promise.all([page?.context().close(), devnet.stop()]));

  it("selects the attacked block, says why it was rejected and marks the bad row", async () => {
    await page.getByText("Run ended").waitFor();
    await waitForFigure(page, "Latest block", 4);
    await page.locator("#square-panel").getByRole("heading", { name: "Block 3: bad-encoding" }).waitFor();
    const rowIndex = (await page.locator("#rejection").innerText()).match(
      /rejection certificate.* all of row (\d+)/,
    )?.[1];
    const square = await getBounds(page, "#square");
    const marker = await getBounds(page, "#bad-row");
    assert.equal(Math.round((marker.top - square.top) / marker.height), Number(rowIndex));
    assert.equal(marker.width, square.width);
    assert.equal(await page.locator("#bad-column").isVisible(), false);
  });

  it("shows where the time of the selected block went", async () => {
    await page.getByRole("button", { name: "4", exact: true }).click();
    await page.getByRole("heading", { name: "Where the time of block 4 went" }).waitFor();
    assert.match(await page.locator("#phases").innerText(), /relay: entry[^]*light: verdict\s+5\s+[\d.]+ m?s/);
  });

  it("says that a released block is no longer withheld", async () => {
    await page.getByRole("button", { name: "1", exact: true }).click();
    await page.locator("#square-panel").getByRole("heading", { name: "Block 1" }).waitFor();
    assert.doesNotMatch(await page.locator("#layers").innerText(), /withheld/i);
    assert.equal(await page.getByText("withhold, released").count(), 2);
  });

  it("copies the selected block's whole header hash", async () => {
    await page.getByRole("button", { name: "Copy the header hash" }).click();
    await page.getByText("Copied").waitFor();
    const { blocks } = await (await fetch(`${page.url()}api/blocks`)).json();
    assert.equal(await page.evaluate(() => navigator.clipboard.readText()), blocks[0].header_hash);
  });

  it("shows the Rejected column at a width of 390 px", async () => {
    await page.setViewportSize({ width: 390, height: 844 });
    const column = await getBounds(page, 'th:has-text("Rejected")');
    const frame = await getBounds(page, ".scroll");
    assert.ok(column.width > 0 && column.right <= frame.right, `the column ends at ${column.right} px`);
  });

  it("scrolls to the selected block's square at a width of 390 px", async () => {
    await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
    await page.getByRole("button", { name: "4", exact: true }).click();
    await page.locator("#square-panel").getByRole("heading", { name: "Block 4" }).waitFor();
    const { top, bottom } = await getBounds(page, "#square");
    assert.ok(top >= 0 && bottom <= 844, `the square spans ${top} to ${bottom} px`);
  });

  it("exits at Ctrl-C, and the page keeps its last data", async () => {
    terminal.stdin.write("\x03");
    await once(terminal, "exit");
    await page.getByText("Disconnected").waitFor();
    await page.getByRole("button", { name: "2", exact: true }).click();
    await page.locator("#square-panel").getByRole("heading", { name: "Block 2" }).waitFor();
    await page.getByRole("button", { name: "3", exact: true }).click();
    await page.locator("#bad-row").waitFor();
    assert.equal(await page.locator("#blocks tr").count(), 4);
    assert.equal(await page.getByRole("alert").count(), 0);
  });
});

describe("the live page without load", { timeout: 5 * TIMEOUT_MS }, () => {
  const devnet = new Devnet();
  /** @type {Page} */
  let page;

  before(async () => {
    await devnet.start({ flags: "--light 5 --no-load" });
    page = await openLivePage(devnet);
  });
  after(() => Promise.all([page?.context().close(), devnet.stop()]));

  it("claims no block interval", async () => {
    await page.getByText("no load").waitFor();
    assert.doesNotMatch(await page.locator("#network").innerText(), /every/);
  });

  it("keeps the keyboard focus when a block arrives", async () => {
    const button = page.getByRole("button", { name: String(await devnet.submitBlock()), exact: true });
    await button.focus();
    await waitForFigure(page, "Latest block", await devnet.submitBlock());
    assert.ok(await button.evaluate((element) => element === document.activeElement));
  });

  it("shows the latency of a block that a user submitted", async () => {
    const submittedAt = Date.now();
    const row = page.locator(`#blocks tr:has(button:text-is("${await devnet.submitBlock()}"))`);
    const [value, unit] = (await row.locator("td:last-child", { hasText: "s" }).innerText()).split(" ");
    const latencyMs = Number(value) * (unit === "s" ? 1000 : 1);
    assert.ok(latencyMs > 0 && latencyMs <= Date.now() - submittedAt, `the p99 is ${latencyMs} ms`);
  });

  it("keeps the focused row below the sticky header", async () => {
    for (let count = 0; count < 15; count++) await devnet.submitBlock();
    await page.locator("#blocks button").nth(15).focus();
    for (let count = 0; count < 15; count++) {
      await page.keyboard.press("Shift+Tab");
      const overlap =
        (await getBounds(page, "#blocks-panel th:first-child")).bottom - (await getBounds(page, ":focus")).top;
      assert.ok(overlap <= 0, `the header covers ${overlap} px of the focused button`);
    }
  });
});

describe("the live page under load", { timeout: 5 * TIMEOUT_MS }, () => {
  const devnet = new Devnet();
  /** @type {Page} */
  let page;
  /** @param {NodeJS.Signals} signal */
  const signalRelays = (signal) => devnet.listNodes("relay").forEach(({ pid }) => process.kill(pid, signal));

  before(async () => {
    await devnet.start({ flags: "--light 5" });
    page = await openLivePage(devnet);
    await waitForFigure(page, "Available", 5);
    signalRelays("SIGSTOP");
  });
  after(() => {
    signalRelays("SIGCONT");
    return Promise.all([page?.context().close(), devnet.stop()]);
  });

  it("shows a new block as being sampled, and keeps the figures of the last sampled one", async () => {
    const selectors = ['#blocks tr:first-child td:text("sampling")', 'dt:text-is("Available") + dd:text-is("5")'];
    await page.locator(`main:has(${selectors.join("):has(")}):not(:has(#chart .infinite))`).waitFor();
  });

  it("shows the last sampled block and the outage while every relay is paused", async () => {
    await page.getByText("Relays: 6 of 6 down.").waitFor();
    await page.locator('#blocks td:nth-child(5):text-is("5")').nth(2).waitFor();
    const heights = page.locator("#figures > :first-child dd, #blocks tr:not(:has(.sampling)) button");
    const [headline, firstRow] = await heights.allInnerTexts();
    assert.equal(headline, firstRow);
    await waitForFigure(page, "Unknown", 5);
    await page.getByText(/honest blocks are overdue/).waitFor();
  });

  it("lists the outage and marks its blocks after it has ended, also on a page that was closed", async () => {
    const url = page.url();
    await page.goto("about:blank");
    signalRelays("SIGCONT");
    await page.goto(url);
    await page.getByText(/Relays: up to 6 of 6 down from .* for \d+ s/).waitFor();
    await page.locator("#blocks .during-outage").first().waitFor();
    await page.locator("#blocks tr:first-child:not(.during-outage)").waitFor();
  });
});
