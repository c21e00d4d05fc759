import { execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { waitUntil } from "./wait.js";

/** @typedef {{ role: string, pid: number, http: string, command: string[] }} NodeEntry */

/** A small devnet in a temporary directory. */
export class Devnet {
  /** What the devnet has printed so far. */
  output = "";
  #directory = mkdtempSync(join(tmpdir(), "dasnet-web-"));
  /** @type {import("node:child_process").ChildProcess[]} */
  #processes = [];

  /**
   * Resolves with the devnet's process once the network is ready.
   * @param {{ flags: string, scenario?: string, hasTerminal?: boolean }} options `scenario` is the text of its file
   */
  async start({ flags, scenario, hasTerminal }) {
    execFileSync("go", ["build", "-o", this.getPath("dasnet"), "../cmd/dasnet"]);
    let command = `./dasnet devnet --storage 6 --relays 6 --block-size 64KiB --interval 1s --data-dir devnet ${flags}`;
    if (scenario) {
      writeFileSync(this.getPath("scenario.toml"), scenario);
      command += " --scenario scenario.toml";
    }
    const child = this.startProcess(
      hasTerminal ? ["script", "--quiet", "--return", "--command", `exec ${command}`, "/dev/null"] : command.split(" "),
    );
    await waitUntil("the devnet is ready", () => existsSync(this.getPath("devnet/nodes.json")));
    return child;
  }

  async stop() {
    await Promise.all(this.#processes.map((child) => child.kill() && once(child, "exit")));
    rmSync(this.#directory, { recursive: true });
  }

  /** @param {string} name */
  getPath(name) {
    return join(this.#directory, name);
  }

  /** @param {string} role */
  listNodes(role) {
    /** @type {NodeEntry[]} */
    const nodes = JSON.parse(readFileSync(this.getPath("devnet/nodes.json"), "utf8"));
    return nodes.filter((node) => node.role === role);
  }

  /** @returns {Promise<number>} the new block's height */
  async submitBlock() {
    const url = `http://${this.listNodes("producer")[0]?.http}/v1/blocks`;
    const response = await fetch(url, { method: "POST", body: randomUUID() });
    return (await response.json()).height;
  }

  /**
   * Starts a process in the devnet's directory. `stop` ends it.
   * @param {string[]} command
   */
  startProcess([executable = "", ...commandArguments]) {
    const child = spawn(executable, commandArguments, { cwd: this.#directory, stdio: ["pipe", "pipe", "inherit"] });
    child.stdout.on("data", (data) => (this.output += data));
    this.#processes.push(child);
    return child;
  }
}
