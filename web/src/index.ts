import { WorkerConnection } from "./connection.js";
import type { LightNodeOptions, NodeStatus, Verdict, WaitOptions } from "./types.js";

export type * from "./types.js";

/** A dasnet light node that runs in a Web Worker and keeps its state in IndexedDB. */
export class LightNode {
  readonly #connection = new WorkerConnection();

  private constructor() {}

  /** Starts a node. It resolves before the node has connected to a relay. */
  static async start(options: LightNodeOptions): Promise<LightNode> {
    if (!isSecureContext) throw new Error("the light node needs a page served from https:// or localhost");
    const { network, databaseName = "dasnet", retentionMs = 0 } = options;
    if (typeof network !== "string")
      throw new TypeError(`network has type ${typeof network}, expected the text of a network file`);
    checkInteger("retentionMs", retentionMs);
    const wasmUrl = new URL(options.wasmUrl ?? new URL("./light.wasm", import.meta.url), location.href).href;

    const node = new LightNode();
    try {
      await node.#connection.callMethod("start", { network, databaseName, retentionMs, wasmUrl });
    } catch (error) {
      node.#connection.terminate("the light node failed to start");
      throw error;
    }
    return node;
  }

  /** Calls `listener` with each new verdict. Returns the function that unsubscribes. */
  subscribe(listener: (verdict: Verdict) => void): () => void {
    const handleEvent = (event: Event) => listener((event as CustomEvent<Verdict>).detail);
    this.#connection.verdictEvents.addEventListener("verdict", handleEvent);
    return () => this.#connection.verdictEvents.removeEventListener("verdict", handleEvent);
  }

  /** Returns the current verdict at `height`, which may be "unknown". */
  async getVerdict(height: number): Promise<Verdict> {
    checkInteger("height", height);
    return this.#connection.callMethod("getVerdict", height);
  }

  /** Returns the current verdict on a header. `headerHash` has 64 hexadecimal digits. */
  getHeaderVerdict(headerHash: string): Promise<Verdict> {
    return this.#connection.callMethod("getHeaderVerdict", String(headerHash));
  }

  /** Resolves when the block at `height` is "available" or "rejected". */
  async waitForHeight(height: number, { signal }: WaitOptions = {}): Promise<Verdict> {
    checkInteger("height", height);
    return this.#connection.callMethod("waitForHeight", height, signal);
  }

  /** Resolves when the block with `headerHash` is "available" or "rejected". */
  waitForHeader(headerHash: string, { signal }: WaitOptions = {}): Promise<Verdict> {
    return this.#connection.callMethod("waitForHeader", String(headerHash), signal);
  }

  /** Returns the node's progress and connection state. */
  getStatus(): Promise<NodeStatus> {
    return this.#connection.callMethod("getStatus", null);
  }

  /** Stops all network traffic until `resume`. */
  async pause(): Promise<void> {
    await this.#connection.callMethod("pause", null);
  }

  /** Reconnects, and samples the newest block, then the missed ones. */
  async resume(): Promise<void> {
    await this.#connection.callMethod("resume", null);
  }

  /** Stops the node, releases its database and rejects pending calls. It is idempotent. */
  async close(): Promise<void> {
    try {
      await this.#connection.callMethod("close", null);
    } catch (error) {
      if (!this.#connection.isTerminated) throw error;
    } finally {
      this.#connection.terminate("the light node is closed");
    }
  }
}

function checkInteger(name: string, value: number): void {
  if (!Number.isSafeInteger(value) || value < 0)
    throw new RangeError(`${name} ${value} is not a non-negative integer of type number`);
}
