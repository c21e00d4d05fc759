/** Act only on "available". "unknown" is not final: the node keeps trying. */
export type Status = "unknown" | "available" | "rejected";

/** The answer about one block. */
export interface Verdict {
  /** 0 if the verdict was requested by a header hash that the node does not know. */
  readonly height: number;
  /** 64 hexadecimal digits, or null if the node knows no header at this height. */
  readonly headerHash: string | null;
  readonly status: Status;
  /** Never empty. For "unknown" it says what is missing. */
  readonly reason: string;
  /** What a "rejected" verdict rests on. Other verdicts lack it. */
  readonly evidence?: "fraud_proof" | "rejection_certificate";
}

export interface NodeStatus {
  /** The version of the roster under which the node expects the next block. */
  readonly epoch: number;
  /** The highest certified height that the node knows. */
  readonly head: number;
  /** The height from which the node follows every block, or 0 before it has followed any. */
  readonly firstHeight: number;
  /** Every height from `firstHeight` to this one is available. It says nothing about lower heights. */
  readonly availableThrough: number;
  /** The number of heights that await a verdict. */
  readonly backlog: number;
  /** Whether the node has an entry relay. */
  readonly connected: boolean;
  /** The number of relays from which the node would learn of a fraud proof. */
  readonly connections: number;
  /** Whether all circuits for the next block are confirmed. */
  readonly subscribed: boolean;
  /** Whether the node samples only awaited blocks. */
  readonly onDemand: boolean;
  /** Whether the node does the same until `monthlyBudget` admits its next session. */
  readonly budgetSpent: boolean;
  /** Whether every LightNode that shares the worker is paused. */
  readonly paused: boolean;
  /** The bytes of WebSocket messages, without framing, HTTP and TLS, since the current worker started. */
  readonly downloadBytes: number;
  readonly uploadBytes: number;
  /** Why the node cannot run, use its database or reach a relay. Empty once the cause has ended. */
  readonly error: string;
}

export interface LightNodeOptions {
  /** The text of the network file. It is the root of trust, so ship it with the wallet. */
  network: string;
  /** The IndexedDB database, which belongs to one network. The default is "dasnet". */
  databaseName?: string;
  /**
   * How long verdicts and cells are kept, while this tab runs the worker. The default is one hour.
   * The network's retention applies if it is shorter.
   */
  retentionMs?: number;
  /** How long the node may be offline before it needs a current network file. The default is 180 days. */
  trustPeriodMs?: number;
  /**
   * The Unix time at which `network` was last known to be current: `Date.now()` if the page has just fetched it.
   * By default the file counts as current when the database first sees it.
   */
  networkCheckedAtMs?: number;
  /** Calls `setOnDemand`. By default a new node samples every block, and that of another tab keeps its mode. */
  onDemand?: boolean;
  /**
   * The bytes that the node may transfer in 30 days, at least 1 MiB, while this tab runs the worker. The node then follows
   * every block in sessions of 1 MiB, and samples only awaited blocks between them. The default is no limit.
   */
  monthlyBudget?: number;
  /** Calls `skipBacklog`, so that the node starts at the newest block. */
  skipBacklog?: boolean;
  /** Starts this LightNode paused, so that it causes no traffic before `resume`. */
  paused?: boolean;
  /** The location of light.wasm. The default is beside this module. */
  wasmUrl?: string | URL;
}

export interface WaitOptions {
  /** Aborting it rejects the wait with the signal's reason. */
  signal?: AbortSignal;
}

/** Bytes of a block, as the receipt of a blob names them. */
export interface Range {
  height: number;
  /** 64 hexadecimal digits. The default is the first header of `height` that was found available. */
  headerHash?: string;
  offset: number;
  length: number;
}

export interface ReadOptions extends WaitOptions {
  /** The URL of a gateway. It is not trusted, but it sees the wallet's address and the range. */
  gateway: string | URL;
}

/** States that a block is available, and that it has `data` at `offset`. */
export interface Inclusion extends Verdict {
  readonly status: "available";
  readonly offset: number;
  readonly data: Uint8Array;
}
