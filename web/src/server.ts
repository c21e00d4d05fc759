import type { Call, ChannelMessage, Settings } from "./messages.js";
import { describeError } from "./program.js";

/** Answers the calls of every LightNode on one channel. It runs in the worker, after the Go node has started. */
export class CallServer {
  readonly #runningCalls = new Map<string, { clientId: string; controller: AbortController }>();
  readonly #settingsByClient = new Map<string, Settings>();
  #channel: BroadcastChannel | undefined;
  #lastConfiguration: Promise<unknown> = Promise.resolve();

  constructor(channelName: string) {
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

  /** Leaves the running calls unanswered, so that their callers repeat them to the next worker. */
  close(): void {
    this.#channel?.close();
    this.#channel = undefined;
  }

  async #answerCall({ id, clientId, method, parameter }: Call): Promise<void> {
    const controller = new AbortController();
    this.#runningCalls.set(id, { clientId, controller });
    try {
      const result = await (method === "configure"
        ? this.#setClientSettings(clientId, parameter)
        : callLightNode(method, parameter, controller.signal));
      this.sendMessage({ type: "result", id, result });
    } catch (error) {
      this.sendMessage({ type: "error", id, message: describeError(error) });
    } finally {
      this.#runningCalls.delete(id);
    }
  }

  #setClientSettings(clientId: string, settings: Settings): Promise<unknown> {
    if (!this.#settingsByClient.has(clientId)) {
      // The lock is granted when the client or its tab closes.
      void navigator.locks.request(clientId, () => this.#removeClient(clientId));
    }
    this.#settingsByClient.set(clientId, settings);
    return this.#configureNode();
  }

  #removeClient(clientId: string): Promise<unknown> {
    for (const call of this.#runningCalls.values()) {
      if (call.clientId === clientId) call.controller.abort();
    }
    this.#settingsByClient.delete(clientId);
    return this.#configureNode();
  }

  /** Makes the node do the most that any client requires. The calls are chained, because Go may reorder them. */
  #configureNode(): Promise<unknown> {
    const activeClients = [...this.#settingsByClient.values()].filter(({ isPaused }) => !isPaused);
    const settings: Settings = { isPaused: activeClients.length === 0 };
    this.#lastConfiguration = this.#lastConfiguration.then(() => callLightNode("configure", settings));
    return this.#lastConfiguration;
  }
}
