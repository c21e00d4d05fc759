import { LoadError, WorkerHost } from "./host.js";
import { acquireLock } from "./locks.js";
import { type Call, type ChannelMessage, isTransientStatus, type Methods, type StartParameters } from "./messages.js";
import type { NodeStatus, Verdict } from "./types.js";
import { VerdictTracker } from "./verdicts.js";

const LOAD_RETRY_DELAY_MS = 2000;
/** Consecutive failed loads from a reachable site, after which its files count as removed. */
const MAX_LOAD_FAILURE_COUNT = 3;
/** The same if the site serves the worker's script, whose imports may be missing or forbidden. */
const MAX_SERVED_SCRIPT_FAILURE_COUNT = 30;
/** Matches the static imports of the package's unbundled modules. */
const RELATIVE_IMPORT_PATTERN = /^import [^"]*"(\.\/\w+\.js)";/gm;
/**
 * The timeout for the worker's script, and what each stall adds to it. Chromium does not cancel the
 * request of a terminated worker, and its cache delays another request for that URL by 20 s.
 */
const SCRIPT_TIMEOUT_MS = 10_000;
const SCRIPT_TIMEOUT_INCREMENT_MS = 30_000;

/** The timeouts of `getStatus`, and of every other call that does not wait for a block. */
const STATUS_TIMEOUT_MS = 5000;
const CALL_TIMEOUT_MS = 10_000;
/** The last part of a timeout has its own timer, so that a page that was suspended first reads its replies. */
const FINAL_TIMER_MS = 500;

type Query = "listVerdicts" | "getVerdict" | "getHeaderVerdict" | "getStatus";

interface PendingCall {
  call: Call;
  resolve(result: unknown): void;
  reject(reason: unknown): void;
}

/** Sends calls to the shared worker, in whichever tab it runs, and repeats them when another tab takes over. */
export class WorkerConnection {
  readonly verdictEvents = new EventTarget();
  readonly #verdicts = new VerdictTracker(
    () => this.callMethod("listVerdicts", null),
    (verdict) => this.verdictEvents.dispatchEvent(new CustomEvent<Verdict>("verdict", { detail: verdict })),
  );
  readonly #pendingCalls = new Map<string, PendingCall>();
  readonly #termination = new AbortController();
  readonly #clientId: string;
  readonly #channel: BroadcastChannel;
  readonly #parameters: StartParameters;
  #isPaused = true;
  #isOpen = false;
  #loadFailureCount = 0;
  #scriptTimeoutMs = SCRIPT_TIMEOUT_MS;
  #host: WorkerHost;
  /** Why this page's last attempt to run the worker failed, until any worker starts. */
  #loadError: Error | undefined;
  #progress = { epoch: 0, head: 0, firstHeight: 0, availableThrough: 0, backlog: 0 };

  /** Resolves with a paused connection once a worker has answered. */
  static async open(parameters: StartParameters): Promise<WorkerConnection> {
    const clientId = `dasnet-client:${crypto.randomUUID()}`;
    const releaseClientLock = await acquireLock(clientId);
    const connection = new WorkerConnection(clientId, parameters);
    connection.#termination.signal.addEventListener("abort", releaseClientLock);
    await connection.setPaused(true);
    await connection.#verdicts.loadBaseline();
    connection.#isOpen = true;
    return connection;
  }

  private constructor(clientId: string, parameters: StartParameters) {
    this.#clientId = clientId;
    this.#parameters = parameters;
    this.#channel = new BroadcastChannel(parameters.channelName);
    this.#channel.onmessage = (event) => this.#handleMessage(event.data);

    this.#host = this.#createHost();
    // Freezing a background tab also freezes its worker, which would stall every other tab.
    const { signal } = this.#termination;
    globalThis.document?.addEventListener("freeze", () => this.#host.terminate(), { signal });
    globalThis.document?.addEventListener("resume", () => (this.#host = this.#createHost()), { signal });
    globalThis.addEventListener("online", () => this.#handleOnline(), { signal });
  }

  async setPaused(isPaused: boolean): Promise<void> {
    this.#isPaused = isPaused;
    await this.callMethod("setPaused", isPaused);
  }

  /** Resolves without an answer of a worker too: the node is then not sampling. */
  async getStatus(): Promise<NodeStatus> {
    try {
      const status = await this.callQuery("getStatus", null, STATUS_TIMEOUT_MS);
      const { epoch, head, firstHeight, availableThrough, backlog } = status;
      this.#progress = { epoch, head, firstHeight, availableThrough, backlog };
      return status;
    } catch (error) {
      if (!(error instanceof DOMException && error.name === "TimeoutError")) throw error;
      return {
        ...this.#progress,
        connected: false,
        connections: 0,
        subscribed: false,
        onDemand: this.#parameters.isOnDemand,
        budgetSpent: false,
        paused: this.#isPaused,
        downloadBytes: 0,
        uploadBytes: 0,
        error: error.message,
      };
    }
  }

  /** Calls a method that changes nothing, and cancels it after `timeoutMs`. */
  callQuery<Name extends Query>(method: Name, parameter: Methods[Name][0], timeoutMs?: number) {
    const cancellation = new AbortController();
    const call = this.callMethod(method, parameter, cancellation.signal);
    return this.applyTimeout(call, timeoutMs).finally(() => cancellation.abort());
  }

  /** Rejects with a TimeoutError unless `call` ends within `timeoutMs`. The call stays pending for the next worker. */
  applyTimeout<Result>(call: Promise<Result>, timeoutMs = CALL_TIMEOUT_MS): Promise<Result> {
    return new Promise((resolve, reject) => {
      const rejectCall = () => {
        const cause = this.#loadError?.message ?? `its worker did not answer within ${timeoutMs} ms`;
        reject(new DOMException(`the light node is not sampling: ${cause}`, "TimeoutError"));
      };
      let timer = setTimeout(() => (timer = setTimeout(rejectCall, FINAL_TIMER_MS)), timeoutMs - FINAL_TIMER_MS);
      call.then(resolve, reject).finally(() => clearTimeout(timer));
    });
  }

  /** Waits for a worker's answer without a timeout. */
  async callMethod<Name extends keyof Methods>(
    method: Name,
    parameter: Methods[Name][0],
    signal?: AbortSignal,
  ): Promise<Methods[Name][1]> {
    signal?.throwIfAborted();
    this.#termination.signal.throwIfAborted();
    const call = this.#createCall(method, parameter);
    const cancelCall = () => {
      this.#sendMessage({ type: "cancel", id: call.id });
      this.#pendingCalls.get(call.id)?.reject(signal?.reason);
    };
    signal?.addEventListener("abort", cancelCall);
    try {
      return await new Promise((resolve, reject) => {
        this.#pendingCalls.set(call.id, { call, resolve, reject });
        this.#sendMessage(call);
      });
    } finally {
      this.#pendingCalls.delete(call.id);
      signal?.removeEventListener("abort", cancelCall);
    }
  }

  /** Rejects pending and later calls, and stops the worker if this page runs it. */
  close(): Promise<void> {
    this.#terminate(new Error("the light node is closed"));
    return this.#host.close();
  }

  #createHost(): WorkerHost {
    return new WorkerHost(this.#parameters, this.#scriptTimeoutMs, (error) => void this.#handleHostFailure(error));
  }

  /** A takeover downloads the worker again, so it waits for the end of an outage of the site. */
  async #handleHostFailure(error: Error): Promise<void> {
    if (!(error instanceof LoadError) || (!this.#isOpen && error.failure !== "stalled")) return this.#terminate(error);
    this.#loadError = error;
    if (error.failure === "stalled") this.#scriptTimeoutMs += SCRIPT_TIMEOUT_INCREMENT_MS;
    const failedHost = this.#host;
    const seemsRemoved = error.failure === "unusable" && (await isServerReachable(error.probeUrl));
    this.#loadFailureCount = seemsRemoved ? this.#loadFailureCount + 1 : 0;
    if (this.#loadFailureCount >= MAX_LOAD_FAILURE_COUNT) {
      const state = error.scriptUrl === undefined ? "removed" : await probeScript(error.scriptUrl);
      if (state === "interrupted") this.#loadFailureCount = 0;
      if (state === "removed" || this.#loadFailureCount >= MAX_SERVED_SCRIPT_FAILURE_COUNT)
        return this.#terminate(error);
    }
    await new Promise((resolve) => setTimeout(resolve, LOAD_RETRY_DELAY_MS));
    if (this.#termination.signal.aborted) return;
    if (this.#host === failedHost && !failedHost.isTerminated) this.#host = this.#createHost();
  }

  /** Every tab receives the event, so only the one that runs the worker forwards it. */
  #handleOnline(): void {
    if (this.#host.isRunningWorker) this.#sendMessage(this.#createCall("notifyNetworkChange", null));
  }

  #terminate(cause: Error): void {
    this.#termination.abort(cause);
    this.#channel.close();
    for (const { reject } of this.#pendingCalls.values()) reject(cause);
  }

  #createCall<Name extends keyof Methods>(method: Name, parameter: Methods[Name][0]): Call {
    return { type: "call", id: crypto.randomUUID(), clientId: this.#clientId, method, parameter } as Call;
  }

  #sendMessage(message: ChannelMessage): void {
    if (!this.#termination.signal.aborted) this.#channel.postMessage(message);
  }

  #handleMessage(message: ChannelMessage): void {
    switch (message.type) {
      case "result":
        return this.#pendingCalls.get(message.id)?.resolve(message.result);
      case "error":
        return this.#pendingCalls.get(message.id)?.reject(new Error(message.message));
      case "started":
        this.#loadFailureCount = 0;
        this.#loadError = undefined;
        this.#host.cancelScriptTimeout(); // The worker of an earlier deployment does not acknowledge its start.
        this.#sendMessage(this.#createCall("setPaused", this.#isPaused));
        this.#pendingCalls.forEach(({ call }) => this.#sendMessage(call));
        if (this.#isOpen) void this.#verdicts.reconcileVerdicts();
        return;
      case "mode":
        this.#parameters.isOnDemand = message.isOnDemand;
        this.#parameters.isSkipPending = message.isSkipPending;
        return;
      case "verdict":
        this.#verdicts.handleVerdict(message.verdict);
    }
  }
}

/** A Worker does not tell why its script failed, so a separate download distinguishes a removal from an interruption. */
async function probeScript(
  scriptUrl: string,
  probedUrls = new Set<string>(),
): Promise<"served" | "interrupted" | "removed"> {
  try {
    const response = await fetch(scriptUrl, { cache: "no-store", signal: AbortSignal.timeout(SCRIPT_TIMEOUT_MS) });
    const source = await response.text();
    if (isTransientStatus(response.status)) return "interrupted";
    if (!response.ok || !/javascript/i.test(response.headers.get("Content-Type") ?? "")) return "removed";
    probedUrls.add(scriptUrl);
    for (const [, path = ""] of source.matchAll(RELATIVE_IMPORT_PATTERN)) {
      const importUrl = new URL(path, response.url).href;
      if (!probedUrls.has(importUrl) && (await probeScript(importUrl, probedUrls)) === "interrupted")
        return "interrupted";
    }
    return "served";
  } catch {
    return "interrupted";
  }
}

async function isServerReachable(url: string): Promise<boolean> {
  const options = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(LOAD_RETRY_DELAY_MS) } as const;
  const response = await fetch(url, options).catch(() => undefined);
  return response !== undefined && !isTransientStatus(response.status);
}
