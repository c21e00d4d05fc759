import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { importLightNode, launchBrowser } from "../tools/browser.js";
import { BEHAVIORS, Devnet, TIMEOUT_MS, waitUntil } from "./devnet.js";

/** @import { JSHandle, Page } from "playwright-core" */
/** @import { LightNode, LightNodeOptions, Verdict } from "@dasnet/light" */

/** @type {Record<string, RegExp>} */
const EXPECTED_VERDICTS = {
  honest: /^available: /,
  withhold: /^unknown: .*samples/,
  "bad-encoding": /^rejected: .*fraud proof/,
};

const devnet = new Devnet();

/** @param {number} height */
const getBehavior = (height) => BEHAVIORS[(height - 1) % BEHAVIORS.length] ?? "";

/** @param {import("node:test").TestContext} test */
async function openPage(test) {
  const context = await launchBrowser([devnet.browserFlag]);
  test.after(() => context.close());
  context.setDefaultTimeout(TIMEOUT_MS);
  return context.newPage();
}

/**
 * Loads `page` again and starts a node in it.
 * @param {Page} page
 * @param {Partial<LightNodeOptions>} [options]
 */
async function startNode(page, options) {
  const nodeClass = await importLightNode(page, devnet.walletUrl);
  return nodeClass.evaluateHandle((LightNode, options) => LightNode.start(options), {
    network: devnet.network,
    ...options,
  });
}

/**
 * Waits until one cycle of BEHAVIORS, from `firstHeight` on, has the expected verdicts, and returns them.
 * @param {JSHandle<LightNode>} node
 * @param {number} firstHeight
 */
async function waitForCycle(node, firstHeight) {
  const verdicts = [];
  for (let height = firstHeight; height < firstHeight + BEHAVIORS.length; height++) {
    const getVerdict = () => node.evaluate((node, height) => node.getVerdict(height), height);
    const expected = EXPECTED_VERDICTS[getBehavior(height)];
    await waitUntil(`the verdict at height ${height} matches ${expected}`, async () => {
      const { status, reason } = await getVerdict();
      return expected?.test(`${status}: ${reason}`);
    });
    verdicts.push(await getVerdict());
  }
  return verdicts;
}

/** @param {JSHandle<LightNode>} node */
const getStatus = (node) => node.evaluate((node) => node.getStatus());

/** @param {JSHandle<LightNode>} node */
async function waitForHead(node) {
  await waitUntil("the node has a head", async () => (await getStatus(node)).head > 0);
  return (await getStatus(node)).head;
}

describe("the light node on an HTTPS page", { concurrency: 2, timeout: 5 * TIMEOUT_MS }, () => {
  before(() => devnet.start());
  after(() => devnet.stop());

  it("accepts an honest block, leaves a withheld one unknown and rejects a mis-encoded one", async (test) => {
    const node = await startNode(await openPage(test));
    const subscription = await node.evaluateHandle((node) => {
      /** @type {Verdict[]} */
      const verdicts = [];
      node.subscribe((verdict) => verdicts.push(verdict));
      return verdicts;
    });
    const verdicts = await waitForCycle(node, (await waitForHead(node)) + 1);
    const published = await subscription.jsonValue();
    for (const verdict of verdicts.filter(({ status }) => status !== "unknown")) {
      assert.deepEqual(
        published.findLast(({ height }) => height === verdict.height),
        verdict,
      );
      assert.deepEqual(
        await node.evaluate((node, hash) => node.waitForHeader(hash), String(verdict.headerHash)),
        verdict,
      );
    }
    assert.deepEqual(
      published.filter(({ height, status }) => status === "available" && getBehavior(height) !== "honest"),
      [],
    );
  });

  it("keeps its verdicts across a reload without relays, then samples the blocks that it missed", async (test) => {
    const page = await openPage(test);
    let node = await startNode(page);
    const firstHeight = (await waitForHead(node)) + 1;
    const verdicts = await waitForCycle(node, firstHeight);
    const firstMissedHeight = (await getStatus(node)).head + 2;

    // The relays accept only TLS, so these verdicts can come only from IndexedDB.
    node = await startNode(page, { network: devnet.network.replaceAll("wss://", "ws://") });
    for (const verdict of verdicts.filter(({ status }) => status !== "unknown")) {
      assert.deepEqual(await node.evaluate((node, height) => node.getVerdict(height), verdict.height), verdict);
    }
    const observer = await startNode(await page.context().newPage(), { databaseName: "observer" });
    await waitUntil(
      "a whole cycle was missed",
      async () => (await getStatus(observer)).head >= firstMissedHeight + BEHAVIORS.length,
    );
    assert.equal((await getStatus(node)).connected, false);

    await waitForCycle(await startNode(page), firstMissedHeight);
  });

  it("pauses, resumes, aborts a wait and closes", async (test) => {
    const node = await startNode(await openPage(test));
    await waitForHead(node);
    await node.evaluate((node) => node.pause());
    assert.equal((await getStatus(node)).connected, false);
    await node.evaluate((node) => node.resume());
    await waitUntil("the node is connected", async () => (await getStatus(node)).connected);

    await assert.rejects(
      node.evaluate((node) => node.waitForHeight(1e6, { signal: AbortSignal.timeout(10) })),
      /TimeoutError/,
    );
    await assert.rejects(
      node.evaluate((node) => node.getVerdict(-1)),
      /height -1 is not/,
    );
    await assert.rejects(
      node.evaluate((node) => node.getHeaderVerdict("abc")),
      /64 hexadecimal digits/,
    );
    await assert.rejects(
      node.evaluate((node) => Promise.all([node.waitForHeight(1e6), node.close()])),
      /closed/,
    );
    await node.evaluate((node) => node.close());
    await assert.rejects(getStatus(node), /closed/);
  });

  it("names the cause when it cannot start", async (test) => {
    const page = await openPage(test);
    await assert.rejects(startNode(page, { wasmUrl: "/missing.wasm" }), /cannot load .*missing\.wasm/);
    await assert.rejects(startNode(page, { network: `color = 1\n${devnet.network}` }), /unknown key "color"/);
    await startNode(page);
    await assert.rejects(startNode(await page.context().newPage()), /database "dasnet" is in use/);
    await assert.rejects(
      startNode(page, { network: devnet.network.replace(/^id = .*/m, `id = "${"0".repeat(64)}"`) }),
      /belongs to network/,
    );
  });

  it("verifies the proofs of possession of a changed network file", async (test) => {
    const page = await openPage(test);
    await startNode(page);
    const [firstProof = "", secondProof = ""] = devnet.network.match(/^bls_proof.*/gm) ?? [];
    for (let attempt = 0; attempt < 2; attempt++) {
      await assert.rejects(
        startNode(page, { network: devnet.network.replace(firstProof, secondProof) }),
        /invalid proof of possession/,
      );
    }
  });

  it("confirms and refuses payments in the example wallet", async (test) => {
    const page = await openPage(test);
    await page.goto(devnet.walletUrl);
    for (const [status, expected] of Object.entries({ available: "Confirmed: ", rejected: "Refused: " })) {
      await page
        .getByLabel("Height or header hash")
        .fill(await page.locator(`tr:has(.${status}) td`).first().innerText());
      await page.getByRole("button", { name: "Confirm" }).click();
      await page.getByText(expected).waitFor();
    }
  });
});
