// The messages between LightNode objects, in any tab, and the one worker that they share.
import type { Inclusion, NodeStatus, Verdict } from "./types.js";

/** Part of the channel's name, so that tabs with incompatible messages never share a worker. */
export const PROTOCOL_VERSION = 2;

/** Why a file did not load. Only "unusable" suggests that the site has removed or replaced it. */
export type LoadFailure = "stalled" | "interrupted" | "unusable";

/** Request Timeout, Too Early and Too Many Requests. */
const TRANSIENT_STATUSES = [408, 425, 429];

export function isTransientStatus(status: number): boolean {
  return status >= 500 || TRANSIENT_STATUSES.includes(status);
}

export interface StartParameters {
  /** Names the BroadcastChannel, and the Web Lock whose holder runs the worker. */
  channelName: string;
  network: string;
  databaseName: string;
  retentionMs: number;
  monthlyBudget?: number;
  trustPeriodMs: number;
  networkCheckedAtMs: number;
  isOnDemand: boolean;
  /** Set only by the worker of an earlier deployment, which does not store a pending `skipBacklog`. */
  isSkipPending?: boolean;
  wasmUrl: string;
}

/** The parameter and the result of each method. All are idempotent. wasm/main.go implements them. */
export interface Methods {
  /** The node is paused while every client is. */
  setPaused: [boolean, null];
  setOnDemand: [boolean, null];
  skipBacklog: [null, null];
  notifyNetworkChange: [null, null];
  listVerdicts: [null, Verdict[]];
  getVerdict: [number, Verdict];
  getHeaderVerdict: [string, Verdict];
  /** Both waits return an unknown verdict only for a pruned block. */
  waitForHeight: [number, Verdict];
  waitForHeader: [string, Verdict];
  /** Both reads return only a verdict for a pruned or rejected block. */
  readRange: [
    { gateway: string; height: number; headerHash: string | null; offset: number; length: number },
    Inclusion | Verdict,
  ];
  readCommitment: [{ gateway: string; commitment: Uint8Array }, Inclusion | Verdict];
  getStatus: [null, NodeStatus];
}

/** `clientId` names a Web Lock that the caller holds for as long as it exists. */
export type Call = {
  [Name in keyof Methods]: { type: "call"; id: string; clientId: string; method: Name; parameter: Methods[Name][0] };
}[keyof Methods];

export type ChannelMessage =
  | Call
  | { type: "cancel"; id: string }
  | { type: "result"; id: string; result: unknown }
  | { type: "error"; id: string; message: string }
  /** The node's mode, which a client passes on if it runs the next worker. */
  | { type: "mode"; isOnDemand: boolean; isSkipPending: boolean }
  | { type: "verdict"; verdict: Verdict }
  /** A new worker has started, and knows no earlier call. */
  | { type: "started" };

/** From the page that runs the worker to that worker, which acknowledges "start" on the message's port. */
export type HostMessage = { type: "start"; parameters: StartParameters } | { type: "close" };

/** The only message from a worker to its page. `error` is absent after a requested close. */
export interface ExitMessage {
  error?: string;
  /** Set if `error` is a failed download, which may succeed later. */
  isLoadFailure?: boolean;
  /** The kind of that failure. The default is "unusable". */
  loadFailure?: LoadFailure;
}
