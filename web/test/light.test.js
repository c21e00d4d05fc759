import assert from "node:assert/strict";
import { createServer } from "node:http";
import { after, before, describe, it } from "node:test";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";
import { WalletSite } from "./site.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

/** @import { JSHandle, Page, Route } from "playwright-core" */
/** @import { LightNode, Verdict } from "@dasnet/light" */

/** The producer repeats these behaviors, from height 1 on. */
const BEHAVIORS = ["honest", "withhold", "honest", "bad-encoding"];
const CYCLE = BEHAVIORS.map((behavior) => `{ behavior = "${behavior}" },`).join("");

// The storage nodes certify every header, so their certificate cannot be what makes the browser refuse a block.
const SCENARIO = `version = 1
group = [{ name = "storage-nodes", role = "storage", collude = true }]
block = [${CYCLE.repeat(200)}]
`;

/** @type {Record<string, RegExp>} */
const EXPECTED_VERDICTS = {
  honest: /^available: /,
  withhold: /^unknown: .*certificates/,
  "bad-encoding": /^rejected: .*fraud proof/,
};

const site = new WalletSite();

/** @param {Route} route */
const isDownload = (route) => route.request().method() === "GET";

/** @param {number} height */
const getBehavior = (height) => BEHAVIORS[(height - 1) % BEHAVIORS.length] ?? "";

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
    await waitUntil(
      `the verdict at height ${height} matches ${expected}`,
      async () => {
        const { status, reason } = await getVerdict();
        return expected?.test(`${status}: ${reason}`);
      },
      () => site.describeNode(node, height),
    );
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

/** @param {JSHandle<LightNode>} node */
function collectVerdicts(node) {
  return node.evaluateHandle((node) => {
    /** @type {Verdict[]} */
    const verdicts = [];
    node.subscribe((verdict) => verdicts.push(verdict));
    return verdicts;
  });
}

/**
 * Returns the bytes of `key` in the default database, or undefined.
 * @param {Page} page
 * @param {string} key
 */
function readStoredValue(page, key) {
  return page.evaluate(async (key) => {
    /** @type {<Result>(request: IDBRequest<Result>) => Promise<Result>} */
    const getResult = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await getResult(indexedDB.open("dasnet"));
    const value = await getResult(database.transaction("entries").objectStore("entries").get(key));
    database.close();
    return value && [...value];
  }, key);
}

describe("the light node on an HTTPS page", { concurrency: 2, timeout: 10 * TIMEOUT_MS }, () => {
  before(() => site.start({ flags: "--light 0", scenario: SCENARIO }));
  after(() => site.devnet.stop());

  it("accepts an honest block, leaves a withheld one unknown and rejects a mis-encoded one", async (test) => {
    const node = await site.startNode(await site.openPage(test));
    const subscription = await collectVerdicts(node);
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
    const page = await site.openPage(test);
    let node = await site.startNode(page);
    const firstHeight = (await waitForHead(node)) + 1;
    const verdicts = await waitForCycle(node, firstHeight);
    const firstMissedHeight = (await getStatus(node)).head + 2;

    // The relays accept only TLS, so these verdicts can come only from IndexedDB.
    node = await site.startNode(page, { network: site.network.replaceAll("wss://", "ws://") });
    for (const verdict of verdicts.filter(({ status }) => status !== "unknown")) {
      assert.deepEqual(await node.evaluate((node, height) => node.getVerdict(height), verdict.height), verdict);
    }
    const observer = await site.startNode(await page.context().newPage(), { databaseName: "observer" });
    await waitUntil(
      "a whole cycle was missed",
      async () => (await getStatus(observer)).head >= firstMissedHeight + BEHAVIORS.length,
    );
    assert.equal((await getStatus(node)).connected, false);

    await waitForCycle(await site.startNode(page), firstMissedHeight);
  });

  it("pauses, resumes, aborts a wait and closes", async (test) => {
    const node = await site.startNode(await site.openPage(test));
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

  it("reconnects when the browser goes online, and when the wallet reports a network change", async (test) => {
    const page = await site.openPage(test);
    /** @type {import("playwright-core").WebSocket[]} */
    const sockets = [];
    page.on("websocket", (socket) => sockets.push(socket));
    const node = await site.startNode(page);
    const notifiers = [
      () => page.evaluate(() => dispatchEvent(new Event("online"))),
      () => node.evaluate((node) => node.notifyNetworkChange()),
    ];
    for (const notifyNode of notifiers) {
      await waitUntil("the node has two connections", async () => (await getStatus(node)).connections >= 2);
      const earlierSockets = sockets.splice(0);
      assert.ok(earlierSockets.length > 0);
      await notifyNode();
      await waitUntil("every earlier socket is closed", () => earlierSockets.every((socket) => socket.isClosed()));
    }
    await waitUntil("the node is connected", async () => (await getStatus(node)).connected);
  });

  it("names the cause when it cannot start", async (test) => {
    const page = await site.openPage(test);
    await assert.rejects(site.startNode(page, { wasmUrl: "/missing.wasm" }), /cannot load .*missing\.wasm/);
    await assert.rejects(site.startNode(page, { network: `color = 1\n${site.network}` }), /unknown key "color"/);
    await site.startNode(page);
    await assert.rejects(
      site.startNode(await page.context().newPage(), { network: `${site.network}\n` }),
      /database "dasnet" is in use by a light node with another network file/,
    );
    await assert.rejects(
      site.startNode(page, { network: site.network.replace(/^id = .*/m, `id = "${"0".repeat(64)}"`) }),
      /belongs to network/,
    );
  });

  it("verifies the proofs of possession of a changed network file", async (test) => {
    const page = await site.openPage(test);
    await site.startNode(page);
    const [firstProof = "", secondProof = ""] = site.network.match(/^bls_proof.*/gm) ?? [];
    for (let attempt = 0; attempt < 2; attempt++) {
      await assert.rejects(
        site.startNode(page, { network: site.network.replace(firstProof, secondProof) }),
        /invalid proof of possession/,
      );
    }
  });

  for (const browserName of ["Chromium", "Firefox"]) {
    it(`shares one node between tabs, and another tab takes over a pending wait, in ${browserName}`, async (test) => {
      const firstPage = await site.openPage(test, browserName);
      const first = await site.startNode(firstPage);
      const second = await site.startNode(await firstPage.context().newPage());
      const subscription = await collectVerdicts(second);
      await waitForCycle(second, (await waitForHead(first)) + 1);
      assert.ok((await subscription.jsonValue()).some(({ status }) => status === "available"));

      await first.evaluate((node) => node.pause());
      await waitUntil("the node stays connected for the second tab", async () => (await getStatus(first)).connected);
      await second.evaluate((node) => node.pause());
      const { connected, head } = await getStatus(first);
      assert.equal(connected, false);

      const honestHeight = head + (getBehavior(head + 1) === "honest" ? 1 : 2);
      const wait = await second.evaluateHandle((node, height) => [node.waitForHeight(height)], honestHeight);
      await firstPage.close();
      assert.equal((await getStatus(second)).connected, false);
      await second.evaluate((node) => node.resume());
      assert.equal((await wait.evaluate(([verdict]) => verdict))?.status, "available");
    });

    it(`reopens a cleared database and keeps its secret, in ${browserName}`, async (test) => {
      const page = await site.openPage(test, browserName);
      let node = await site.startNode(page);
      await waitForHead(node);
      const secret = await readStoredValue(page, "secret");
      assert.equal(secret.length, 33);
      if (browserName === "Chromium") {
        const session = await page.context().newCDPSession(page);
        await session.send("Storage.clearDataForOrigin", { origin: site.url, storageTypes: "indexeddb" });
      } else {
        await page.evaluate(() => new Promise((resolve) => (indexedDB.deleteDatabase("dasnet").onsuccess = resolve)));
      }
      // Heights just above the head may have been rejected, and stored, before the deletion.
      const verdicts = await waitForCycle(node, (await getStatus(node)).head + 2);
      await node.evaluate((node) => node.close());
      assert.deepEqual(await readStoredValue(page, "secret"), secret);

      node = await site.startNode(page, { network: site.network.replaceAll("wss://", "ws://") });
      for (const verdict of verdicts.filter(({ status }) => status === "available")) {
        assert.deepEqual(await node.evaluate((node, height) => node.getVerdict(height), verdict.height), verdict);
      }
    });
  }

  it("samples old blocks on demand, keeps that mode in a takeover, and switches back", async (test) => {
    const firstPage = await site.openPage(test);
    const observer = await site.startNode(await firstPage.context().newPage(), { databaseName: "observer" });
    await waitUntil("the first cycle is old", async () => (await getStatus(observer)).head > 2 * BEHAVIORS.length);
    const expected = await observer.evaluate((node) => Promise.all([node.waitForHeight(3), node.waitForHeight(4)]));
    assert.deepEqual(
      expected.map(({ status }) => status),
      ["available", "rejected"],
    );

    await site.startNode(firstPage, { onDemand: true });
    const node = await site.startNode(await firstPage.context().newPage());
    await firstPage.close();
    const { onDemand, downloadBytes } = await getStatus(node);
    assert.deepEqual({ onDemand, downloadBytes }, { onDemand: true, downloadBytes: 0 });
    for (const { headerHash } of expected)
      await node.evaluate((node, hash) => node.waitForHeader(hash), String(headerHash));
    assert.deepEqual(await node.evaluate((node) => node.listVerdicts()), expected);
    const status = await getStatus(node);
    assert.ok(status.downloadBytes > status.uploadBytes && status.uploadBytes > 0);

    await node.evaluate((node) => node.setOnDemand(false));
    await waitUntil("the node follows the head", async () => (await getStatus(node)).firstHeight > 0);
    await waitForCycle(node, (await getStatus(node)).head + 2);
    assert.equal((await node.evaluate((node) => node.getVerdict(5))).status, "unknown");
  });

  for (const file of ["worker.js", "light.wasm"]) {
    it(`takes over once ${file} can be downloaded again`, async (test) => {
      const firstPage = await site.openPage(test);
      await site.startNode(firstPage);
      const node = await site.startNode(await firstPage.context().newPage());
      let failureCount = 0;
      await firstPage.context().route(`**/${file}`, (route) => (failureCount++ < 1 ? route.abort() : route.continue()));
      await firstPage.close();
      await waitUntil("the download was repeated", () => failureCount > 1);
      assert.equal((await node.evaluate((node) => node.waitForHeight(1))).status, "available");
    });
  }

  /** @type {[string, string, number, (route: Route) => unknown][]} */
  const downloadFaults = [
    ["status 429", "light.wasm", 3, (route) => route.fulfill({ status: 429 })],
    ["status 503", "light.wasm", 3, (route) => (isDownload(route) ? route.fulfill({ status: 503 }) : route.continue())],
    ["interruptions", "light.wasm", 3, (route) => (isDownload(route) ? route.abort() : route.continue())],
    ["a stall", "light.wasm", 1, (route) => isDownload(route) || route.continue()],
    ["a stall", "worker.js", 1, () => {}],
  ];
  for (const [description, file, faultCount, injectFault] of downloadFaults) {
    it(`takes over after ${description} in the download of ${file}`, async (test) => {
      const firstPage = await site.openPage(test);
      await site.startNode(firstPage);
      const node = await site.startNode(await firstPage.context().newPage());
      let downloadCount = 0;
      await firstPage.context().route(`**/${file}`, (route) => {
        if (isDownload(route)) downloadCount++;
        return downloadCount <= faultCount ? injectFault(route) : route.continue();
      });
      await firstPage.close();
      await waitUntil("the download was repeated", () => downloadCount > faultCount);
      assert.equal((await node.evaluate((node) => node.waitForHeight(1))).status, "available");
    });
  }

  for (const writable of [true, false]) {
    const todo = !writable && "known issue: without its URL, failed downloads of worker.js look like its removal";
    it(
      `takes over after interruptions in the download of worker.js${writable ? "" : " with a read-only Worker"}`,
      { todo },
      async (test) => {
        const firstPage = await site.openPage(test);
        await site.startNode(firstPage);
        const node = await site.startNode(await firstPage.context().newPage());
        await node.evaluate((_, writable) => void Object.defineProperty(globalThis, "Worker", { writable }), writable);
        let downloadCount = 0;
        await firstPage
          .context()
          .route("**/worker.js", (route) => (downloadCount++ < 3 ? route.abort() : route.continue()));
        await firstPage.close();
        await waitUntil("the takeover has begun", () => downloadCount > 0);
        assert.equal((await node.evaluate((node) => node.waitForHeight(1))).status, "available");
      },
    );
  }

  it("takes over after a long throttling of an import of worker.js", async (test) => {
    const firstPage = await site.openPage(test);
    await site.startNode(firstPage);
    const node = await site.startNode(await firstPage.context().newPage());
    await node.evaluate(() => {
      const setRealTimeout = globalThis.setTimeout;
      /** @type {(callback: () => void, delayMs: number) => unknown} Shortens the delay between two loads. */
      const setShortTimeout = (callback, delayMs) => setRealTimeout(callback, delayMs === 2000 ? 1 : delayMs);
      Object.assign(globalThis, { setTimeout: setShortTimeout });
    });
    let downloadCount = 0;
    await firstPage
      .context()
      .route("**/program.js", (route) => (downloadCount++ < 64 ? route.fulfill({ status: 429 }) : route.continue()));
    await firstPage.close();
    await waitUntil("the takeover has begun", () => downloadCount > 0);
    assert.equal((await node.evaluate((node) => node.waitForHeight(1))).status, "available");
  });

  for (const file of ["worker.js", "light.wasm"]) {
    it(`rejects calls after a takeover if the site no longer has ${file}`, async (test) => {
      const firstPage = await site.openPage(test);
      await site.startNode(firstPage);
      const node = await site.startNode(await firstPage.context().newPage());
      await firstPage.context().route(`**/${file}`, (route) => route.fulfill({ status: 404 }));
      await firstPage.close();
      const getError = () => node.evaluate((node) => node.getStatus().then(() => "", String));
      await waitUntil("calls reject", async () => (await getError()).includes("cannot load"));
    });
  }

  it("reports no final verdict before IndexedDB has committed it", async (test) => {
    const page = await site.openPage(test);
    const node = await site.startNode(page, { onDemand: true });
    const published = await collectVerdicts(node);
    const [worker] = page.workers();
    assert.ok(worker);
    // The transaction that writes a block's record stays open. Earlier writes must end, because sampling waits for them.
    const blocker = await worker.evaluateHandle(() => {
      const state = { isActive: true };
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (value, key) {
        const request = put.call(this, value, key);
        const extendTransaction = () => void (state.isActive && (this.count().onsuccess = extendTransaction));
        if (String(key).startsWith("block-")) extendTransaction();
        return request;
      };
      return state;
    });
    const wait = await node.evaluateHandle((node) => [node.waitForHeight(1)]);
    const getReason = async () => (await node.evaluate((node) => node.getVerdict(1))).reason;
    await waitUntil("the verdict waits for its write", async () => (await getReason()).includes("being written"));
    assert.ok((await published.jsonValue()).every(({ status }) => status === "unknown"));
    await blocker.evaluate((state) => (state.isActive = false));
    assert.equal((await wait.evaluate(([verdict]) => verdict))?.status, "available");
  });

  it("repeats a write whose transaction gets no final event when the browser closes the database", async (test) => {
    const page = await site.openPage(test);
    const node = await site.startNode(page, { onDemand: true });
    const [worker] = page.workers();
    assert.ok(worker);
    // These are the events of a transaction that Chromium starts just before it clears the site's data.
    const fault = await worker.evaluateHandle(() => {
      const state = { isInjected: false };
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (value, key) {
        const request = put.call(this, value, key);
        if (state.isInjected || !String(key).startsWith("block-")) return request;
        state.isInjected = true;
        const { transaction } = this;
        transaction.addEventListener("abort", (event) => event.stopImmediatePropagation(), { capture: true });
        transaction.abort();
        transaction.db.close();
        setTimeout(() => transaction.db.dispatchEvent(new Event("close")));
        return request;
      };
      return state;
    });
    const verdict = await node.evaluate(
      (node, timeoutMs) => node.waitForHeight(1, { signal: AbortSignal.timeout(timeoutMs) }),
      TIMEOUT_MS,
    );
    assert.equal(verdict.status, "available");
    assert.deepEqual(await fault.jsonValue(), { isInjected: true });

    const offlineNode = await site.startNode(page, { network: site.network.replaceAll("wss://", "ws://") });
    assert.deepEqual(await offlineNode.evaluate((node) => node.getVerdict(1)), verdict);
  });

  it("keeps the first height when the browser clears the database after a reload", async (test) => {
    const page = await site.openPage(test);
    await site.startNode(page);
    await waitUntil("the progress is stored", () => readStoredValue(page, "progress"));
    const node = await site.startNode(page);
    const progress = await readStoredValue(page, "progress");
    await page.evaluate(() => new Promise((resolve) => (indexedDB.deleteDatabase("dasnet").onsuccess = resolve)));
    await waitForCycle(node, (await waitForHead(node)) + 2);
    await node.evaluate((node) => node.close());
    assert.deepEqual(await readStoredValue(page, "progress"), progress);
  });

  it("takes over after an outage of the site during which the origin of wasmUrl answers", async (test) => {
    const wasmServer = createServer((request, response) => {
      response.setHeader("Access-Control-Allow-Origin", "*");
      createWalletHandler("")(request, response);
    });
    const wasmUrl = `http://${await listenOnLoopback(wasmServer)}/dist/light.wasm`;
    test.after(() => wasmServer.close());
    const firstPage = await site.openPage(test);
    await site.startNode(firstPage);
    const node = await site.startNode(await firstPage.context().newPage(), { wasmUrl });
    // Three failed downloads from a reachable site would end the node.
    let downloadCount = 0;
    await firstPage.context().route(`${site.url}/**`, (route) => {
      if (route.request().url().endsWith("/worker.js")) downloadCount++;
      return downloadCount <= 3 ? route.abort() : route.continue();
    });
    await firstPage.close();
    await waitUntil("the takeover has begun", () => downloadCount > 0);
    assert.equal((await node.evaluate((node) => node.waitForHeight(1))).status, "available");
    assert.equal(downloadCount, 4);
  });

  it("keeps a skip of the backlog in a takeover during a pause", async (test) => {
    const firstPage = await site.openPage(test);
    const first = await site.startNode(firstPage);
    await waitUntil("the node follows the head", async () => (await getStatus(first)).firstHeight > 0);
    await first.evaluate((node) => node.pause());
    const { head } = await getStatus(first);
    const node = await site.startNode(await firstPage.context().newPage(), { paused: true, skipBacklog: true });
    await firstPage.close();
    const observer = await site.startNode(await site.openPage(test));
    await waitUntil(
      "two cycles were missed",
      async () => (await getStatus(observer)).head > head + 2 * BEHAVIORS.length,
    );
    await node.evaluate((node) => node.resume());
    await waitUntil("firstHeight is above the old head", async () => (await getStatus(node)).firstHeight > head);
  });

  it("gets no verdict from a tab with another network file that wins the database in a takeover", async (test) => {
    // No block is valid in that epoch. The store has no block record, so it accepts either file.
    const network = site.network.replace(/^epoch = .*/m, "epoch = 2");
    assert.notEqual(network, site.network);
    const firstPage = await site.openPage(test);
    const secondPage = await firstPage.context().newPage();
    await site.startNode(firstPage, { network });
    const node = await site.startNode(secondPage, { network });
    const subscription = await collectVerdicts(node);
    const wait = await node.evaluateHandle((node) => [node.waitForHeight(1).then(JSON.stringify, String)]);
    await secondPage.evaluate(() => document.dispatchEvent(new Event("freeze"))); // Delays its takeover.
    await firstPage.close();
    const winner = await site.startNode(await secondPage.context().newPage());
    assert.equal((await winner.evaluate((node) => node.waitForHeight(1))).status, "available");
    await winner.evaluate((node) => node.close());
    await secondPage.evaluate(() => document.dispatchEvent(new Event("resume")));
    assert.match((await wait.evaluate(([result]) => result)) ?? "", /^Error: .*keys/);
    assert.deepEqual(await subscription.jsonValue(), []);
  });

  it("gives a cleared database no progress to catch up from while a skip is pending", async (test) => {
    const page = await site.openPage(test);
    await site.startNode(page, { databaseName: "unused", paused: true });
    const store = await page.evaluateHandle(async (url) => {
      const store = await (await import(url)).Store.open("dasnet");
      for (const key of ["progress", "skip"]) await store.put(key, Uint8Array.of(1));
      return store;
    }, `${site.url}/dist/store.js`);
    const recreateDatabase = () =>
      store.evaluate(async (store) => {
        await new Promise((resolve) => (indexedDB.deleteDatabase("dasnet").onsuccess = resolve));
        await store.put("clock", Uint8Array.of(2));
      });
    await recreateDatabase();
    assert.equal(await readStoredValue(page, "progress"), undefined);
    await store.evaluate((store) => store.delete("skip"));
    assert.deepEqual(await readStoredValue(page, "progress"), [1]);
    await recreateDatabase();
    assert.deepEqual(await readStoredValue(page, "progress"), [1]);
  });

  it("reports each final verdict once if the previous worker stored it without publishing it", async (test) => {
    const firstPage = await site.openPage(test);
    const first = await site.startNode(firstPage, { onDemand: true });
    await first.evaluate((node) => node.waitForHeight(1));
    const node = await site.startNode(await firstPage.context().newPage());
    const subscription = await collectVerdicts(node);
    await node.evaluate((node) => node.waitForHeight(3));
    await firstPage.workers()[0]?.evaluate(() => {
      const { postMessage } = BroadcastChannel.prototype;
      BroadcastChannel.prototype.postMessage = function (message) {
        if (message.type !== "verdict") postMessage.call(this, message);
      };
    });
    await node.evaluate((node) => node.waitForHeight(5));
    await firstPage.close();
    const listHeights = async () =>
      (await subscription.jsonValue()).filter(({ status }) => status === "available").map(({ height }) => height);
    await waitUntil("height 5 is reported", async () => (await listHeights()).includes(5));
    assert.deepEqual(await listHeights(), [3, 5]);
  });

  it("moves the worker to another tab when its tab is frozen or its node is closed", async (test) => {
    const firstPage = await site.openPage(test);
    const secondPage = await firstPage.context().newPage();
    const first = await site.startNode(firstPage);
    const second = await site.startNode(secondPage);
    assert.deepEqual([firstPage.workers().length, secondPage.workers().length], [1, 0]);

    // These are the events that Chromium dispatches when it freezes and resumes a tab.
    await firstPage.evaluate(() => document.dispatchEvent(new Event("freeze")));
    await waitUntil("the second tab runs the worker", () => secondPage.workers().length === 1);
    await waitForHead(second);
    await firstPage.evaluate(() => document.dispatchEvent(new Event("resume")));
    await second.evaluate((node) => node.close());
    await waitUntil("the first tab is connected", async () => (await getStatus(first)).connected);
  });
});
