import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, describe, it } from "node:test";
import { launchChromium } from "../tools/browser.js";
import { Devnet } from "./devnet.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

/** @import { Page } from "playwright-core" */

const SCENARIO = `version = 1
block = [
  { behavior = "honest" },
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
    await waitForFigure(page, "Newest block", 4);
    await page.getByRole("heading", { name: "Block 3: bad-encoding" }).waitFor();
    const rowIndex = (await page.locator("#rejection").innerText()).match(/fraud proof.* all of row (\d+)/)?.[1];
    const square = await getBounds(page, "#square");
    const marker = await getBounds(page, "#bad-row");
    assert.equal(Math.round((marker.top - square.top) / marker.height), Number(rowIndex));
    assert.equal(marker.width, square.width);
    assert.equal(await page.locator("#bad-column").isVisible(), false);
  });

  it("shows the Rejected column at a width of 390 px", async () => {
    await page.setViewportSize({ width: 390, height: 844 });
    const column = await getBounds(page, 'th:has-text("Rejected")');
    const frame = await getBounds(page, ".scroll");
    assert.ok(column.width > 0 && column.right <= frame.right, `the column ends at ${column.right} px`);
  });

  it("exits at Ctrl-C, and the page keeps its last data", async () => {
    terminal.stdin.write("\x03");
    await once(terminal, "exit");
    await page.getByText("Disconnected").waitFor();
    await page.getByRole("button", { name: "2", exact: true }).click();
    await page.getByRole("heading", { name: "Block 2" }).waitFor();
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
    await waitForFigure(page, "Newest block", await devnet.submitBlock());
    assert.ok(await button.evaluate((element) => element === document.activeElement));
  });
});

it("the live page shows the newest block and the outage while every relay is paused", async (test) => {
  const devnet = new Devnet();
  test.after(() => devnet.stop());
  await devnet.start({ flags: "--light 5" });
  const page = await openLivePage(devnet);
  test.after(() => page.context().close());
  await page.locator('#blocks td:nth-child(4):text-is("5")').first().waitFor();
  const relays = devnet.listNodes("relay");
  try {
    for (const { pid } of relays) process.kill(pid, "SIGSTOP");
    await page.getByText("Relays: 6 of 6 down.").waitFor();
    await page.locator('#blocks td:nth-child(5):text-is("5")').nth(2).waitFor();
    const [headline, firstRow] = await page.locator("#figures > :first-child dd, #blocks button").allInnerTexts();
    assert.equal(headline, firstRow);
    await waitForFigure(page, "Unknown", 5);
  } finally {
    for (const { pid } of relays) process.kill(pid, "SIGCONT");
  }
});
