import type { Methods, WorkerMessage } from "./messages.js";
import type { Verdict } from "./types.js";

interface PendingCall {
  resolve(result: unknown): void;
  reject(reason: unknown): void;
}

/** Owns the worker and matches its replies to calls. */
export class WorkerConnection {
  readonly verdictEvents = new EventTarget();
  // Bundlers recognize this exact form of the Worker constructor.
  readonly #worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  readonly #pendingCalls = new Map<number, PendingCall>();
  #nextId = 0;
  #terminationCause: Error | undefined;

  constructor() {
    this.#worker.onmessage = (event) => this.#handleMessage(event.data);
    this.#worker.onerror = (event) =>
      this.terminate(`the light node's worker failed: ${event.message ?? "cannot load its script"}`);
  }

  async callMethod<Name extends keyof Methods>(
    method: Name,
    parameter: Methods[Name][0],
    signal?: AbortSignal,
  ): Promise<Methods[Name][1]> {
    signal?.throwIfAborted();
    if (this.#terminationCause) throw this.#terminationCause;
    const id = this.#nextId++;
    const cancelCall = () => {
      this.#worker.postMessage({ id, method: "cancel" });
      this.#pendingCalls.get(id)?.reject(signal?.reason);
    };
    signal?.addEventListener("abort", cancelCall);
    try {
      return await new Promise((resolve, reject) => {
        this.#pendingCalls.set(id, { resolve, reject });
        this.#worker.postMessage({ id, method, parameter });
      });
    } finally {
      this.#pendingCalls.delete(id);
      signal?.removeEventListener("abort", cancelCall);
    }
  }

  get isTerminated(): boolean {
    return this.#terminationCause !== undefined;
  }

  /** Stops the worker, and rejects pending and later calls with `message`. */
  terminate(message: string): void {
    this.#terminationCause ??= new Error(message);
    this.#worker.terminate();
    for (const call of this.#pendingCalls.values()) call.reject(this.#terminationCause);
  }

  #handleMessage(message: WorkerMessage): void {
    switch (message.type) {
      case "result":
        return this.#pendingCalls.get(message.id)?.resolve(message.result);
      case "error":
        return this.#pendingCalls.get(message.id)?.reject(new Error(message.message));
      case "exit":
        return this.terminate("the light node exited unexpectedly; the console has its stack trace");
      case "verdict":
        this.verdictEvents.dispatchEvent(new CustomEvent<Verdict>("verdict", { detail: message.verdict }));
    }
  }
}
