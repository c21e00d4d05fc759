import { WorkerConnection } from "./connection.js";
import { getDefaultWasmUrl } from "./host.js";
import { PROTOCOL_VERSION } from "./messages.js";
import type { Inclusion, LightNodeOptions, NodeStatus, Range, ReadOptions, Verdict, WaitOptions } from "./types.js";

export type * from "./types.js";

/** Rejects a wait for a block that is past the network's retention, and thus stays "unknown". */
export class PrunedError extends Error {
  override readonly name = "PrunedError";

  constructor(readonly verdict: Verdict) {
    super(`height ${verdict.height}: ${verdict.reason}`);
  }
}

/** Rejects a read of a block that is encoded incorrectly. */
export class RejectedError extends Error {
  override readonly name = "RejectedError";

  constructor(readonly verdict: Verdict) {
    super(`height ${verdict.height}: ${verdict.reason}`);
  }
}

/**
 * A dasnet light node that runs in a Web Worker and keeps its state in IndexedDB. All LightNode objects of an
 * origin that have the same network file and database share one worker, also across tabs.
 *
 * No worker answers while a tab takes over, which lasts as long as an outage of the site. Waits for a block continue,
 * `getStatus` reports the cause after 5 s, and other calls reject with a TimeoutError after 10 s. A change of the
 * pause, the mode or the backlog still takes effect when a worker starts.
 */
export class LightNode {
  readonly #connection: WorkerConnection;

  private constructor(connection: WorkerConnection) {
    this.#connection = connection;
  }

  /** Starts a node, or joins that of another tab. It resolves before the node has connected to a relay. */
  static async start(options: LightNodeOptions): Promise<LightNode> {
    checkEnvironment();
    const {
      network,
      databaseName = "dasnet",
      retentionMs = 0,
      trustPeriodMs = 0,
      networkCheckedAtMs = 0,
      monthlyBudget = 0,
      onDemand,
      skipBacklog = false,
      paused = false,
    } = options;
    if (typeof network !== "string")
      throw new TypeError(`network has type ${typeof network}, expected the text of a network file`);
    checkInteger("retentionMs", retentionMs);
    checkInteger("trustPeriodMs", trustPeriodMs);
    checkInteger("networkCheckedAtMs", networkCheckedAtMs);
    checkInteger("monthlyBudget", monthlyBudget);
    checkBoolean("onDemand", onDemand ?? false);
    checkBoolean("skipBacklog", skipBacklog);
    checkBoolean("paused", paused);
    const wasmUrl = new URL(options.wasmUrl ?? getDefaultWasmUrl(), location.href).href;

    const channelName = await computeChannelName(network, databaseName);
    const limits = { retentionMs, trustPeriodMs, networkCheckedAtMs, monthlyBudget };
    const parameters = { channelName, network, databaseName, wasmUrl, isOnDemand: onDemand ?? false, ...limits };
    const connection = await WorkerConnection.open(parameters);
    if (onDemand !== undefined) await connection.callMethod("setOnDemand", onDemand);
    if (skipBacklog) await connection.callMethod("skipBacklog", null);
    if (!paused) await connection.setPaused(false);
    return new LightNode(connection);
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
    return this.#connection.callQuery("getVerdict", height);
  }

  /** Returns the current verdict on a header. `headerHash` has 64 hexadecimal digits. */
  getHeaderVerdict(headerHash: string): Promise<Verdict> {
    return this.#connection.callQuery("getHeaderVerdict", String(headerHash));
  }

  /** Returns the verdict on every header that the node holds, in ascending order of height. */
  listVerdicts(): Promise<Verdict[]> {
    return this.#connection.callQuery("listVerdicts", null);
  }

  /**
   * Samples the block at `height`, anywhere in the network's retention, and resolves when it is
   * "available" or "rejected". Rejects with a PrunedError if the block is older.
   */
  async waitForHeight(height: number, { signal }: WaitOptions = {}): Promise<Verdict> {
    checkInteger("height", height);
    return requireFinal(await this.#connection.callMethod("waitForHeight", height, signal));
  }

  /** Like `waitForHeight`, but it recognizes a pruned block only if the node still holds its header. */
  async waitForHeader(headerHash: string, { signal }: WaitOptions = {}): Promise<Verdict> {
    return requireFinal(await this.#connection.callMethod("waitForHeader", String(headerHash), signal));
  }

  /**
   * Waits until the block is available, downloads the range from a gateway, and verifies it against the sampled header.
   * The download is not anonymous. Rejects with a PrunedError or a RejectedError if the block cannot become available.
   */
  async readRange({ height, headerHash, offset, length }: Range, { gateway, signal }: ReadOptions): Promise<Inclusion> {
    for (const [name, value] of Object.entries({ height, offset, length })) checkInteger(name, value);
    const range = { height, headerHash: headerHash === undefined ? null : String(headerHash), offset, length };
    const parameter = { gateway: String(gateway), ...range };
    return requireInclusion(await this.#connection.callMethod("readRange", parameter, signal));
  }

  /** Like `readRange` for an Alt-DA commitment or its calldata, as bytes or in hexadecimal. It rejects an invalid one. */
  async readCommitment(commitment: Uint8Array | string, { gateway, signal }: ReadOptions): Promise<Inclusion> {
    const bytes = commitment instanceof Uint8Array ? commitment : parseHexadecimal("commitment", commitment);
    const parameter = { gateway: String(gateway), commitment: bytes };
    return requireInclusion(await this.#connection.callMethod("readCommitment", parameter, signal));
  }

  /** Selects, for all tabs, whether the node samples only awaited blocks. It then has no traffic while idle. */
  async setOnDemand(onDemand: boolean): Promise<void> {
    checkBoolean("onDemand", onDemand);
    await this.#connection.applyTimeout(this.#connection.callMethod("setOnDemand", onDemand));
  }

  /** Leaves the blocks that the node missed "unknown". Call it before `resume` to download none of them. */
  async skipBacklog(): Promise<void> {
    await this.#connection.applyTimeout(this.#connection.callMethod("skipBacklog", null));
  }

  /** Returns the node's progress and connection state. */
  getStatus(): Promise<NodeStatus> {
    return this.#connection.getStatus();
  }

  /** Stops all network traffic until `resume`, once every LightNode that shares the worker is paused. */
  pause(): Promise<void> {
    return this.#connection.applyTimeout(this.#connection.setPaused(true));
  }

  /** Reconnects, and samples the newest block, then the missed ones. */
  resume(): Promise<void> {
    return this.#connection.applyTimeout(this.#connection.setPaused(false));
  }

  /** Closes the node's connections and reconnects at once. The browser's `online` event has the same effect. */
  async notifyNetworkChange(): Promise<void> {
    await this.#connection.applyTimeout(this.#connection.callMethod("notifyNetworkChange", null));
  }

  /** Rejects pending calls. Closing the last LightNode stops the worker and releases its database. It is idempotent. */
  close(): Promise<void> {
    return this.#connection.close();
  }
}

function checkEnvironment(): void {
  const missingNames = ["Worker", "indexedDB", "BroadcastChannel", "WebAssembly"].filter(
    (name) => !(name in globalThis),
  );
  if (missingNames.length > 0)
    throw new Error(
      `the light node needs a browser, and this environment lacks ${missingNames.join(", ")}; ` +
        `in Node.js, run "dasnet light" and use its HTTP API`,
    );
  if (!globalThis.isSecureContext) throw new Error("the light node needs a page served from https:// or localhost");
  if (!navigator.locks) throw new Error("the light node needs a browser with the Web Locks API");
}

/** The name covers the network file, so a tab never receives verdicts that rest on another root of trust. */
async function computeChannelName(network: string, databaseName: string): Promise<string> {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(network));
  return `dasnet-v${PROTOCOL_VERSION}:${btoa(String.fromCharCode(...new Uint8Array(digest)))}:${databaseName}`;
}

function requireFinal(verdict: Verdict): Verdict {
  if (verdict.status === "unknown") throw new PrunedError(verdict);
  return verdict;
}

function requireInclusion(result: Inclusion | Verdict): Inclusion {
  if ("data" in result) return result;
  throw new RejectedError(requireFinal(result));
}

function parseHexadecimal(name: string, text: string): Uint8Array {
  const digits = String(text).replace(/^0x/i, "");
  if (typeof text !== "string" || digits.length % 2 !== 0 || /[^0-9a-f]/i.test(digits))
    throw new TypeError(`${name} is neither a Uint8Array nor an even number of hexadecimal digits`);
  return Uint8Array.from(digits.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

function checkBoolean(name: string, value: boolean): void {
  if (typeof value !== "boolean") throw new TypeError(`${name} has type ${typeof value}, expected boolean`);
}

function checkInteger(name: string, value: number): void {
  if (!Number.isSafeInteger(value) || value < 0)
    throw new RangeError(`${name} ${value} is not a non-negative integer of type number`);
}
