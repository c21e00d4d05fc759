import { execFileSync, spawn } from "node:child_process";
import { createHash, createPublicKey } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";

export const TIMEOUT_MS = 60_000;
/** The producer repeats these behaviors, from height 1 on. */
export const BEHAVIORS = ["honest", "withhold", "honest", "bad-encoding"];

// The storage nodes certify every header, so only the browser's own sampling can refuse a block.
const SCENARIO = `version = 1
group = [{ name = "storage-nodes", role = "storage", collude = true }]
block = [${BEHAVIORS.map((behavior) => `{ behavior = "${behavior}" },`)
  .join("")
  .repeat(100)}]
`;

/** A devnet whose relays serve wss://, and an HTTPS server with the example wallet. */
export class Devnet {
  network = "";
  walletUrl = "";
  /** Makes Chromium accept this devnet's certificate. */
  browserFlag = "";
  #directory = mkdtempSync(join(tmpdir(), "dasnet-web-"));
  /** @type {import("node:child_process").ChildProcess[]} */
  #processes = [];

  async start() {
    execFileSync("go", ["build", "-o", this.#getPath("dasnet"), "../cmd/dasnet"]);
    const credentials = this.#createCertificate();
    writeFileSync(this.#getPath("scenario.toml"), SCENARIO);
    const flags =
      "--storage 6 --relays 6 --light 0 --block-size 64KiB --interval 1s --scenario scenario.toml --data-dir devnet";
    this.#startProcess(["devnet", ...flags.split(" ")]);
    const nodesFile = this.#getPath("devnet/nodes.json");
    await waitUntil(`${nodesFile} exists`, () => existsSync(nodesFile));
    for (const node of JSON.parse(readFileSync(nodesFile, "utf8"))) {
      if (node.role === "relay") await this.#restartWithTls(node);
    }

    this.network = readFileSync(this.#getPath("devnet/network.toml"), "utf8").replaceAll("ws://", "wss://");
    writeFileSync(this.#getPath("network.toml"), this.network);
    const server = createServer(credentials, createWalletHandler(this.#getPath("network.toml")));
    this.walletUrl = `https://${await listenOnLoopback(server.unref())}`;
  }

  async stop() {
    await Promise.all(this.#processes.map((child) => child.kill() && once(child, "exit")));
    rmSync(this.#directory, { recursive: true });
  }

  /** @param {string} name */
  #getPath(name) {
    return join(this.#directory, name);
  }

  /** @param {string[]} commandArguments */
  #startProcess(commandArguments) {
    const child = spawn(this.#getPath("dasnet"), [...commandArguments, "--log-level", "error"], {
      cwd: this.#directory,
      stdio: ["ignore", "ignore", "inherit"],
    });
    this.#processes.push(child);
  }

  #createCertificate() {
    const flags =
      "req -x509 -newkey rsa:2048 -nodes -subj /CN=dasnet -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt";
    execFileSync("openssl", flags.split(" "), { cwd: this.#directory, stdio: "pipe" });
    const key = readFileSync(this.#getPath("tls.key"));
    const publicKey = createPublicKey(key).export({ type: "spki", format: "der" });
    this.browserFlag = `--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`;
    return { key, cert: readFileSync(this.#getPath("tls.crt")) };
  }

  /** @param {{ pid: number, http: string, command: string[] }} relay */
  async #restartWithTls({ pid, http, command }) {
    process.kill(pid);
    await waitUntil(`process ${pid} has exited`, () => !isRunning(pid));
    this.#startProcess([...command.slice(1), "--tls-cert", "tls.crt", "--tls-key", "tls.key"]);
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

/**
 * @param {string} description
 * @param {() => unknown} checkCondition
 */
export async function waitUntil(description, checkCondition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await checkCondition())) {
    if (Date.now() > deadline) throw new Error(`timeout of ${TIMEOUT_MS} ms while waiting until ${description}`);
    await setTimeout(50);
  }
}
