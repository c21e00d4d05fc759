import type { Call, ChannelMessage } from "./messages.js";
import { describeError } from "./program.js";
import type { NodeStatus, Verdict } from "./types.js";

/** Answers the calls of every LightNode on one channel. It runs in the worker, after the Go node has started. */
export class CallServer {
  readonly #runningCalls = new Map<string, { clientId: string; controller: AbortController }>();
  readonly #isPausedByClient = new Map<string, boolean>();
  #channel: BroadcastChannel | undefined;
  #lastChange: Promise<unknown> = Promise.resolve();

  constructor(channelName: string, isSkipPending = false) {
    if (isSkipPending) void this.#changeNode("skipBacklog", null);
    this.#channel = new BroadcastChannel(channelName);
    this.#channel.onmessage = ({ data }: MessageEvent<ChannelMessage>) => {
      if (data.type === "cancel") this.#runningCalls.get(data.id)?.controller.abort();
      if (data.type === "call" && !this.#runningCalls.has(data.id)) void this.#answerCall(data);
    };
    this.sendMessage({ type: "started" });
  }

  sendMessage(message: ChannelMessage): void {
    this.#channel?.postMessage(message);
  }

  publishVerdict(verdict: Verdict): void {
    this.sendMessage({ type: "verdict", verdict });
  }

  /** Leaves the running calls unanswered, so that their callers repeat them to the next worker. */
  close(): void {
    this.#channel?.close();
    this.#channel = undefined;
  }

  async #answerCall(call: Call): Promise<void> {
    const { id, clientId } = call;
    const controller = new AbortController();
    this.#runningCalls.set(id, { clientId, controller });
    try {
      this.sendMessage({ type: "result", id, result: await this.#executeCall(call, controller.signal) });
    } catch (error) {
      this.sendMessage({ type: "error", id, message: describeError(error) });
    } finally {
      this.#runningCalls.delete(id);
    }
  }

  #executeCall({ clientId, method, parameter }: Call, signal: AbortSignal): Promise<unknown> {
    if (method === "setOnDemand" || method === "skipBacklog") return this.#changeNode(method, parameter);
    if (method !== "setPaused") return callLightNode(method, parameter, signal);
    if (!this.#isPausedByClient.has(clientId)) {
      // The lock is granted when the client or its tab closes.
      void navigator.locks.request(clientId, () => this.#removeClient(clientId));
    }
    this.#isPausedByClient.set(clientId, parameter);
    return this.#updatePaused();
  }

  #removeClient(clientId: string): Promise<unknown> {
    for (const call of this.#runningCalls.values()) {
      if (call.clientId === clientId) call.controller.abort();
    }
    this.#isPausedByClient.delete(clientId);
    return this.#updatePaused();
  }

  #updatePaused(): Promise<unknown> {
    return this.#changeNode("setPaused", [...this.#isPausedByClient.values()].every(Boolean));
  }

  /** Chains calls that cannot fail, because Go runs each on its own goroutine and may reorder them. */
  #changeNode(method: string, parameter: unknown): Promise<unknown> {
    this.#lastChange = this.#lastChange.then(async () => {
      await callLightNode(method, parameter);
      await this.#publishMode();
    });
    return this.#lastChange;
  }

  async #publishMode(): Promise<void> {
    const { onDemand } = (await callLightNode("getStatus", null)) as NodeStatus;
    this.sendMessage({ type: "mode", isOnDemand: onDemand, isSkipPending: false });
  }
}
