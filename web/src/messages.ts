// The messages between a LightNode and its worker.
import type { NodeStatus, Verdict } from "./types.js";

export interface StartParameters {
  network: string;
  databaseName: string;
  retentionMs: number;
  wasmUrl: string;
}

/** The parameter and the result of each method. wasm/main.go implements them. */
export interface Methods {
  start: [StartParameters, null];
  getVerdict: [number, Verdict];
  getHeaderVerdict: [string, Verdict];
  waitForHeight: [number, Verdict];
  waitForHeader: [string, Verdict];
  getStatus: [null, NodeStatus];
  pause: [null, null];
  resume: [null, null];
  close: [null, null];
}

export type Call = {
  [Name in keyof Methods]: { id: number; method: Name; parameter: Methods[Name][0] };
}[keyof Methods];

export type PageMessage = Call | { id: number; method: "cancel" };

export type WorkerMessage =
  | { type: "result"; id: number; result: unknown }
  | { type: "error"; id: number; message: string }
  | { type: "verdict"; verdict: Verdict }
  | { type: "exit" };
