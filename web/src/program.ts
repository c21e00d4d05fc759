// Loads the Go program of ../wasm.
import { isTransientStatus, type LoadFailure } from "./messages.js";
import "./wasm_exec.js";

/** The longest wait for the next bytes of the WebAssembly module. */
const DOWNLOAD_TIMEOUT_MS = 20_000;

export class ProgramLoadError extends Error {
  readonly failure: LoadFailure;

  constructor(wasmUrl: string, cause: unknown, failure: LoadFailure) {
    super(`cannot load ${wasmUrl}: ${describeError(cause)}`);
    this.failure = failure;
  }
}

declare global {
  /** Defined by wasm/main.go once `runProgram` has resolved. */
  function callLightNode(method: string, parameter: unknown, signal?: AbortSignal): Promise<unknown>;
}

export async function runProgram(wasmUrl: string, handleExit: () => void): Promise<void> {
  const go = new Go();
  const stall = new AbortController();
  const response = fetch(wasmUrl, { signal: stall.signal });
  const [download, compilation] = await Promise.allSettled([
    watchDownload(response, stall),
    WebAssembly.instantiateStreaming(response, go.importObject),
  ]);
  if (download.status === "rejected") {
    throw new ProgramLoadError(wasmUrl, download.reason, stall.signal.aborted ? "stalled" : "interrupted");
  }
  if (compilation.status === "rejected") {
    const failure = isTransientStatus((await response).status) ? "interrupted" : "unusable";
    throw new ProgramLoadError(wasmUrl, compilation.reason, failure);
  }
  void go.run(compilation.value.instance).finally(handleExit);
}

/** Reads a clone of `response` to its end, and aborts `stall` after DOWNLOAD_TIMEOUT_MS without data. */
async function watchDownload(response: Promise<Response>, stall: AbortController): Promise<void> {
  const startTimer = () => setTimeout(() => stall.abort(), DOWNLOAD_TIMEOUT_MS);
  let timer = startTimer();
  try {
    const reader = (await response).clone().body?.getReader();
    while (reader && !(await reader.read()).done) {
      clearTimeout(timer);
      timer = startTimer();
    }
  } finally {
    clearTimeout(timer);
  }
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
