import type { ExitMessage, HostMessage, StartParameters } from "./messages.js";

/** The worker's script or WebAssembly module could not be downloaded. */
export class LoadError extends Error {
  /** A URL on the server from which the download failed. */
  readonly probeUrl: string;

  constructor(message: string, probeUrl: string) {
    super(message);
    this.probeUrl = probeUrl;
  }
}

export function getDefaultWasmUrl(): string {
  return new URL("./light.wasm", import.meta.url).href;
}

/** Runs the shared worker in this page, as soon as no other WorkerHost of the channel does. */
export class WorkerHost {
  readonly #termination = new AbortController();
  readonly #exit: Promise<void>;
  #worker: Worker | undefined;

  constructor(parameters: StartParameters, handleFailure: (error: Error) => void) {
    const { signal } = this.#termination;
    this.#exit = navigator.locks
      .request(parameters.channelName, { signal }, () => this.#runWorker(parameters))
      .catch((error) => {
        if (!signal.aborted) handleFailure(error);
      });
  }

  get isTerminated(): boolean {
    return this.#termination.signal.aborted;
  }

  get isRunningWorker(): boolean {
    return this.#worker !== undefined && !this.isTerminated;
  }

  /** Lets the worker finish its writes, then terminates it. */
  close(): Promise<void> {
    if (this.#worker) this.#worker.postMessage({ type: "close" } satisfies HostMessage);
    else this.terminate();
    return this.#exit;
  }

  /** Terminates the worker at once, or stops waiting to run it. */
  terminate(): void {
    this.#termination.abort();
  }

  async #runWorker(parameters: StartParameters): Promise<void> {
    this.#termination.signal.throwIfAborted();
    // Bundlers recognize this exact form of the Worker constructor.
    const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    this.#worker = worker;
    let probeUrl = parameters.wasmUrl;
    const { error, isLoadFailure } = await new Promise<ExitMessage>((resolve) => {
      this.#termination.signal.onabort = () => resolve({});
      worker.onmessage = ({ data }) => resolve(data);
      worker.onerror = ({ message }) => {
        // Bundlers do not expose the URL of worker.js, but put the default light.wasm on the same server.
        probeUrl = getDefaultWasmUrl();
        resolve({
          error: `the light node's worker failed: ${message ?? "cannot load its script"}`,
          isLoadFailure: !message,
        });
      };
      worker.postMessage({ type: "start", parameters } satisfies HostMessage);
    });
    worker.terminate();
    this.#worker = undefined;
    if (error !== undefined) throw isLoadFailure ? new LoadError(error, probeUrl) : new Error(error);
  }
}
