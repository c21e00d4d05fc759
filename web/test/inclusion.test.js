import assert from "node:assert/strict";
import { createServer } from "node:http";
import { it } from "node:test";
import { launchChromium } from "../tools/browser.js";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";
import { Devnet } from "./devnet.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

it("the example wallet finds its transaction in an available batch", { timeout: 5 * TIMEOUT_MS }, async (test) => {
  const devnet = new Devnet();
  test.after(() => devnet.stop());
  await devnet.start({ flags: "--light 1 --no-load" });
  let log = "";
  const command = "exec ./dasnet gateway --network devnet/network.toml 2>&1";
  devnet.startProcess(["env", "STATE_DIRECTORY=.", "sh", "-c", command]).stdout.on("data", (data) => (log += data));
  await waitUntil("the gateway has started", () => log.includes('"http":"'));
  const gateway = `http://${/"http":"([^"]+)"/.exec(log)?.[1]}`;
  const producer = `http://${devnet.listNodes("producer")[0]?.http}`;
  const body = `${"x".repeat(100_000)}withdraw 7${"y".repeat(100_000)}`;
  const receipt = await (await fetch(`${producer}/v1/blobs/baltra`, { method: "POST", body })).json();
  const commitment = Buffer.from(await (await fetch(`${producer}/put`, { method: "POST", body })).arrayBuffer());

  const page = await (await launchChromium()).newPage();
  test.after(() => page.context().close());
  page.setDefaultTimeout(TIMEOUT_MS);
  const server = createServer(createWalletHandler(devnet.getPath("devnet/network.toml")));
  await page.goto(`http://${await listenOnLoopback(server.unref())}`);
  /**
   * @param {string} batch
   * @param {string} transaction
   */
  const checkBatch = async (batch, transaction, gatewayUrl = gateway) => {
    await page.getByLabel("Gateway").fill(gatewayUrl);
    await page.getByLabel("Alt-DA commitment").fill(batch);
    await page.getByLabel("Text of the transaction").fill(transaction);
    await page.getByRole("button", { name: "Check" }).click();
    return page.locator("#inclusion-result[class]:not([class=''])").innerText();
  };
  const range = `${receipt.height}:${receipt.offset}:${receipt.length}`;
  const expected = `block 1 is available.* 200010 bytes .* at offset ${receipt.offset + 100_000}$`;
  assert.match(await checkBatch(range, "withdraw 7"), new RegExp(`^Included: ${expected}`));
  assert.match(await checkBatch(range, "withdraw 8"), /^Not included: block 1 is available/);
  assert.match(await checkBatch(`0x${commitment.toString("hex")}`, "withdraw 7"), /^Included: block 2 is available/);
  assert.match(await checkBatch(commitment.subarray(0, -1).toString("hex"), "x"), /^Not checked: invalid commitment/);
  assert.match(
    await checkBatch("1:0:300000", "x"),
    /^Not checked: range with offset 0 and length 300000 is outside the block/,
  );

  const forger = createServer(async (_, response) => {
    const proof = await fetch(`${gateway}/v1/blocks/2/range?offset=${receipt.offset}&length=${receipt.length}`);
    response.writeHead(200, { "Access-Control-Allow-Origin": "*" }).end(Buffer.from(await proof.arrayBuffer()));
  });
  const forgerUrl = `http://${await listenOnLoopback(forger.unref())}`;
  assert.match(await checkBatch(range, "withdraw 7", forgerUrl), /^Not checked: the gateway's range proof is invalid/);

  const budgetStatus = await page.evaluate(async (moduleUrl) => {
    const network = await (await fetch("network.toml")).text();
    const { LightNode } = await import(moduleUrl);
    const node = await LightNode.start({ network, databaseName: "budget", monthlyBudget: 1 << 20 });
    const { budgetSpent, onDemand } = await node.getStatus();
    return { budgetSpent, onDemand };
  }, "/dist/index.js");
  assert.deepEqual(budgetStatus, { budgetSpent: true, onDemand: false });
});
