// Starts and stops the Go light node on behalf of a WorkerHost.
import type { ExitMessage, HostMessage, StartParameters } from "./messages.js";
import { describeError, runProgram } from "./program.js";
import { CallServer } from "./server.js";
import { Store } from "./store.js";
import type { Verdict } from "./types.js";

/** Undefined until the node has started. */
let server: CallServer | undefined;

function reportExit(error?: string): void {
  postMessage({ error } satisfies ExitMessage);
}

async function startNode({ channelName, databaseName, wasmUrl, ...parameters }: StartParameters): Promise<void> {
  const handleExit = () => reportExit("the light node exited unexpectedly; the console has its stack trace");
  const [store] = await Promise.all([Store.open(databaseName), runProgram(wasmUrl, handleExit)]);
  const onVerdict = (verdict: Verdict) => server?.sendMessage({ type: "verdict", verdict });
  await callLightNode("start", { ...parameters, store, onVerdict });
  server = new CallServer(channelName);
}

async function closeNode(): Promise<void> {
  if (server) {
    server.close();
    await callLightNode("close", null);
  }
  reportExit();
}

onmessage = ({ data }: MessageEvent<HostMessage>) => {
  const task = data.type === "start" ? startNode(data.parameters) : closeNode();
  task.catch((error) => reportExit(describeError(error)));
};
