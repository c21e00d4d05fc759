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
}

export interface NodeStatus {
  /** The highest certified height that the node knows. */
  readonly head: number;
  /** The lowest height that the node answers for, or 0 before its first connection. */
  readonly firstHeight: number;
  /** Every height from `firstHeight` to this one is available. 0 if there is none. */
  readonly availableThrough: number;
  /** The number of heights that await a verdict. */
  readonly backlog: number;
  /** Whether the node has an entry relay. */
  readonly connected: boolean;
  /** Whether all 32 circuits for the next block are confirmed. */
  readonly subscribed: boolean;
}

export interface LightNodeOptions {
  /** The text of the network file. It is the root of trust, so ship it with the wallet. */
  network: string;
  /** The IndexedDB database, which belongs to one network. The default is "dasnet". */
  databaseName?: string;
  /** How long verdicts and cells are kept, while this tab runs the worker. The default is one hour. */
  retentionMs?: number;
  /** The location of light.wasm. The default is beside this module. */
  wasmUrl?: string | URL;
}

export interface WaitOptions {
  /** Aborting it rejects the wait with the signal's reason. */
  signal?: AbortSignal;
}
