import type { ExitMessage, HostMessage, LoadFailure, StartParameters } from "./messages.js";

/** The worker's script or WebAssembly module could not be downloaded. */
export class LoadError extends Error {
  /** A URL on the server from which the download failed. */
  readonly probeUrl: string;
  readonly failure: LoadFailure;
  /** The URL of the worker's script, if that is what failed. */
  readonly scriptUrl: string | undefined;

  constructor(message: string, probeUrl: string, failure: LoadFailure = "unusable", scriptUrl?: string) {
    super(message);
    this.failure = failure;
    this.probeUrl = probeUrl;
    this.scriptUrl = scriptUrl;
  }
}

export function getDefaultWasmUrl(): string {
  return new URL("./light.wasm", import.meta.url).href;
}

/** Bundlers reveal the URL of worker.js only to the Worker constructor, so a proxy records it during that one call. */
function createWorker(): { worker: Worker; scriptUrl: string | undefined } {
  const original = globalThis.Worker;
  let scriptUrl: string | undefined;
  const construct = (target: typeof Worker, [url, options]: [URL, WorkerOptions]) => {
    scriptUrl = String(url);
    return new target(url, options);
  };
  Reflect.set(globalThis, "Worker", new Proxy(original, { construct })); // Without effect on a frozen global.
  try {
    // Bundlers recognize this exact form of the Worker constructor.
    const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    return { worker, scriptUrl };
  } finally {
    Reflect.set(globalThis, "Worker", original);
  }
}

/** Runs the shared worker in this page, as soon as no other WorkerHost of the channel does. */
export class WorkerHost {
  readonly #termination = new AbortController();
  readonly #exit: Promise<void>;
  #worker: Worker | undefined;
  #scriptTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(parameters: StartParameters, scriptTimeoutMs: number, handleFailure: (error: Error) => void) {
    const { signal } = this.#termination;
    this.#exit = navigator.locks
      .request(parameters.channelName, { signal }, () => this.#runWorker(parameters, scriptTimeoutMs))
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

  /** Records that the worker's script has loaded. */
  cancelScriptTimeout(): void {
    clearTimeout(this.#scriptTimer);
  }

  async #runWorker(parameters: StartParameters, scriptTimeoutMs: number): Promise<void> {
    this.#termination.signal.throwIfAborted();
    const { worker, scriptUrl } = createWorker();
    this.#worker = worker;
    let probeUrl = parameters.wasmUrl;
    let failedScriptUrl: string | undefined;
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => this.cancelScriptTimeout();
    const { error, isLoadFailure, loadFailure } = await new Promise<ExitMessage>((resolve) => {
      const error = `the light node's worker did not load within ${scriptTimeoutMs} ms`;
      this.#scriptTimer = setTimeout(
        () => resolve({ error, isLoadFailure: true, loadFailure: "stalled" }),
        scriptTimeoutMs,
      );
      this.#termination.signal.onabort = () => resolve({});
      worker.onmessage = ({ data }) => resolve(data);
      worker.onerror = ({ message }) => {
        probeUrl = getDefaultWasmUrl(); // It is on the same server, and scriptUrl may be undefined.
        failedScriptUrl = scriptUrl;
        resolve({
          error: `the light node's worker failed: ${message ?? "cannot load its script"}`,
          isLoadFailure: !message,
        });
      };
      worker.postMessage({ type: "start", parameters } satisfies HostMessage, [port2]);
    });
    this.cancelScriptTimeout();
    port1.close();
    worker.terminate();
    this.#worker = undefined;
    if (error !== undefined)
      throw isLoadFailure ? new LoadError(error, probeUrl, loadFailure, failedScriptUrl) : new Error(error);
  }
}
