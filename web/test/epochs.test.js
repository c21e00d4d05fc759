import assert from "node:assert/strict";
import { createServer } from "node:http";
import { after, before, it } from "node:test";
import { launchChromium } from "../tools/browser.js";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";
import { Devnet } from "./devnet.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

const devnet = new Devnet();
const scenario = `
settle = "10m"
block = [{ count = 600 }]
transition = [{ after_block = 30, lead = 20, replace = { producer = 1, relay = 1 } }]`;

before(() => devnet.start({ flags: "--light 0", scenario }));
after(() => devnet.stop());

it(
  "follows a change of all relays from the first file, also after a reload",
  { timeout: 5 * TIMEOUT_MS },
  async (test) => {
    const server = createServer(createWalletHandler(devnet.getPath("devnet/network.toml")));
    const url = `http://${await listenOnLoopback(server.unref())}`;
    const context = await launchChromium();
    test.after(() => context.close());
    const page = await context.newPage();
    const startNode = async () => {
      await page.goto(url);
      return page.evaluateHandle(async () => {
        const network = await (await fetch("network.toml")).text();
        return (await import("@dasnet/light")).LightNode.start({ network, databaseName: "epochs" });
      });
    };
    /** @param {Awaited<ReturnType<typeof startNode>>} node @param {number} height */
    const waitForRun = async (node, height) => {
      await node.evaluate((node, height) => node.waitForHeight(height), height);
      await waitUntil("the run reaches the height", async () => {
        return (await node.evaluate((node) => node.getStatus())).availableThrough >= height;
      });
      return node.evaluate((node) => node.getStatus());
    };

    const node = await startNode();
    await waitUntil("the link is published", () => /epoch 2 starts/.test(devnet.output));
    const firstHeight = Number(devnet.output.match(/epoch 2 starts at height (\d+)/)?.[1]);
    const status = await waitForRun(node, firstHeight + 1);
    assert.equal(status.epoch, 2);
    assert.ok(status.firstHeight < firstHeight, `the run starts at ${status.firstHeight}, in the second epoch`);

    for (const relay of devnet.listNodes("relay").slice(0, 6)) process.kill(relay.pid, "SIGKILL");
    const reloaded = await waitForRun(await startNode(), status.head + 3);
    assert.deepEqual([reloaded.epoch, reloaded.firstHeight], [2, status.firstHeight]);
  },
);
