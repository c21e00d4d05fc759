import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { connect } from "node:net";
import { after, before, describe, it } from "node:test";
import { importLightNode, launchChromium } from "../tools/browser.js";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";
import { Devnet } from "./devnet.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

/** @import { TestContext } from "node:test" */

const devnet = new Devnet();

/** @param {TestContext} test */
async function openSite(test) {
  const server = createServer(createWalletHandler(devnet.getPath("devnet/network.toml")));
  const url = `http://${await listenOnLoopback(server.unref())}`;
  const context = await launchChromium();
  test.after(() => context.close());
  context.setDefaultTimeout(TIMEOUT_MS);
  return { server, url, context };
}

/**
 * Returns the network file with a proxy in front of each relay, whose URLs end in /light.
 * @param {(path: string, requestIndex: number) => boolean} isAccepted selects the requests that a proxy forwards
 */
async function startProxies(isAccepted) {
  let network = readFileSync(devnet.getPath("devnet/network.toml"), "utf8");
  for (const [relayUrl, port] of network.matchAll(/ws:\/\/127\.0\.0\.1:(\d+)/g)) {
    let requestCount = 0;
    const proxy = createServer().on("upgrade", ({ url = "", headers }, client) => {
      if (!isAccepted(url.split("?")[0] ?? "", requestCount++)) return client.destroy();
      const relay = connect(Number(port), "127.0.0.1");
      const headerLines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
      relay.write(`GET ${url} HTTP/1.1\r\n${headerLines.join("")}\r\n`);
      for (const socket of [client, relay]) socket.on("error", () => [client, relay].forEach((end) => end.destroy()));
      client.pipe(relay).pipe(client);
    });
    network = network.replace(new RegExp(`${relayUrl}\\b`), `ws://${await listenOnLoopback(proxy.unref())}/light`);
  }
  return network;
}

describe("outages", { concurrency: 2, timeout: 5 * TIMEOUT_MS }, () => {
  before(() => devnet.start({ flags: "--light 0" }));
  after(() => devnet.stop());

  it("a tab that cannot take over says so, ends its calls, and resumes with the site", async (test) => {
    const { server, url, context } = await openSite(test);
    const [firstPage, page] = [await context.newPage(), await context.newPage()];
    for (const tab of [firstPage, page]) {
      await tab.goto(url);
      await tab.getByText(/^Connected\./).waitFor();
    }
    const node = await page.evaluateHandle(async () => {
      const network = await (await fetch("network.toml")).text();
      const databaseName = `dasnet-${network.match(/^id\W+(\w+)/m)?.[1]}`;
      return (await import("@dasnet/light")).LightNode.start({ network, databaseName });
    });
    server.close().closeAllConnections();
    await firstPage.close();

    const wait = await node.evaluateHandle((node) => [node.waitForHeight(1)]);
    await page.getByLabel("Height or header hash").fill("1");
    await page.getByRole("button", { name: "Confirm" }).click();
    await page.getByText(/^Not connected \(the light node is not sampling: .*cannot load/).waitFor();
    const [{ connected, connections, subscribed }, ...errorNames] = await node.evaluate((node) =>
      Promise.all([
        node.getStatus(),
        ...[node.getVerdict(1), node.listVerdicts(), node.skipBacklog()].map((call) => call.catch(({ name }) => name)),
      ]),
    );
    assert.deepEqual({ connected, connections, subscribed }, { connected: false, connections: 0, subscribed: false });
    assert.deepEqual(errorNames, ["TimeoutError", "TimeoutError", "TimeoutError"]);
    await page.getByText(/^Not confirmed after 30 s: block 1: the light node is not sampling/).waitFor();

    await listenOnLoopback(server, Number(new URL(url).port));
    assert.equal((await wait.evaluate(([verdict]) => verdict))?.status, "available");
    await page.getByText(/^Connected\./).waitFor();
  });

  /** @type {Record<string, Parameters<typeof startProxies>[0]>} */
  const filtersByDescription = {
    // Firefox delays such a path by up to a minute.
    "a path that has failed stays unusable": (path) => path !== "/light",
    "proxies that forward only the advertised path return": (path, index) => path === "/light" && index > 0,
  };
  for (const [description, isAccepted] of Object.entries(filtersByDescription)) {
    it(`the node connects when ${description}`, async (test) => {
      const { url, context } = await openSite(test);
      const nodeClass = await importLightNode(await context.newPage(), url);
      const network = await startProxies(isAccepted);
      const node = await nodeClass.evaluateHandle((LightNode, network) => LightNode.start({ network }), network);
      await waitUntil("the node is connected", () => node.evaluate(async (node) => (await node.getStatus()).connected));
    });
  }
});
