import { execFileSync } from "node:child_process";
import { createHash, createPublicKey } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:https";
import { importLightNode, launchChromium, launchFirefox } from "../tools/browser.js";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";
import { Devnet } from "./devnet.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

/** A devnet whose relays serve wss://, and an HTTPS server with the package and the example wallet. */
export class WalletSite {
  devnet = new Devnet();
  network = "";
  url = "";
  /** Makes Chromium accept this site's certificate. */
  #browserFlag = "";
  /** @type {WeakMap<object, string[]>} The console output of each browser context, also by the handles of its nodes. */
  #logs = new WeakMap();

  /** @param {Parameters<Devnet["start"]>[0]} options */
  async start(options) {
    await this.devnet.start(options);
    const credentials = this.#createCertificate();
    for (const relay of this.devnet.listNodes("relay")) await this.#restartWithTls(relay);

    const networkFile = this.devnet.getPath("network.toml");
    this.network = readFileSync(this.devnet.getPath("devnet/network.toml"), "utf8").replaceAll("ws://", "wss://");
    writeFileSync(networkFile, this.network);
    const server = createServer(credentials, createWalletHandler(networkFile));
    this.url = `https://${await listenOnLoopback(server.unref())}`;
  }

  /**
   * Opens a blank page in a new browser, which closes after `test`.
   * @param {import("node:test").TestContext} test
   */
  async openPage(test, browserName = "Chromium") {
    const context = await (browserName === "Firefox" ? launchFirefox() : launchChromium([this.#browserFlag]));
    test.after(() => context.close());
    context.setDefaultTimeout(TIMEOUT_MS);
    /** @type {string[]} */
    const log = [];
    context.on("console", (message) => log.push(message.text()));
    this.#logs.set(context, log);
    return context.newPage();
  }

  /**
   * Loads `page` again and starts a node in it.
   * @param {import("playwright-core").Page} page
   * @param {Partial<import("@dasnet/light").LightNodeOptions>} [options]
   */
  async startNode(page, options) {
    const nodeClass = await importLightNode(page, this.url);
    const node = await nodeClass.evaluateHandle((LightNode, options) => LightNode.start(options), {
      network: this.network,
      ...options,
    });
    this.#logs.set(node, this.#logs.get(page.context()) ?? []);
    return node;
  }

  /**
   * Returns the status of a node from `startNode`, its verdict at `height` and its browser's console output.
   * @param {import("playwright-core").JSHandle<import("@dasnet/light").LightNode>} node
   * @param {number} height
   */
  async describeNode(node, height) {
    const state = await node.evaluate(
      async (node, height) => ({ verdict: await node.getVerdict(height), status: await node.getStatus() }),
      height,
    );
    return JSON.stringify({ ...state, log: this.#logs.get(node) }, null, 2);
  }

  #createCertificate() {
    const flags =
      "req -x509 -newkey rsa:2048 -nodes -subj /CN=dasnet -addext subjectAltName=IP:127.0.0.1 " +
      "-keyout tls.key -out tls.crt";
    execFileSync("openssl", flags.split(" "), { cwd: this.devnet.getPath("."), stdio: "pipe" });
    const key = readFileSync(this.devnet.getPath("tls.key"));
    const publicKey = createPublicKey(key).export({ type: "spki", format: "der" });
    const fingerprint = createHash("sha256").update(publicKey).digest("base64");
    this.#browserFlag = `--ignore-certificate-errors-spki-list=${fingerprint}`;
    return { key, cert: readFileSync(this.devnet.getPath("tls.crt")) };
  }

  /** @param {import("./devnet.js").NodeEntry} relay */
  async #restartWithTls({ pid, http, command }) {
    process.kill(pid);
    await waitUntil(`process ${pid} has exited`, () => !isRunning(pid));
    const flags = "--tls-cert tls.crt --tls-key tls.key --log-level error";
    this.devnet.startProcess(["./dasnet", ...command.slice(1), ...flags.split(" ")]);
    await waitUntil(`${http} is ready`, async () => (await fetch(`http://${http}/readyz`).catch(() => undefined))?.ok);
  }
}

/** @param {number} pid */
function isRunning(pid) {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}
