// Starts and stops the Go light node on behalf of a WorkerHost.
import type { ExitMessage, HostMessage, LoadFailure, StartParameters } from "./messages.js";
import { describeError, ProgramLoadError, runProgram } from "./program.js";
import { CallServer } from "./server.js";
import { Store } from "./store.js";
import type { Verdict } from "./types.js";

/** Undefined until the node has started. */
let server: CallServer | undefined;

function reportExit(error?: string, loadFailure?: LoadFailure): void {
  postMessage({ error, isLoadFailure: loadFailure !== undefined, loadFailure } satisfies ExitMessage);
}

async function startNode({
  channelName,
  databaseName,
  wasmUrl,
  isSkipPending,
  ...parameters
}: StartParameters): Promise<void> {
  const handleExit = () => reportExit("the light node exited unexpectedly; the console has its stack trace");
  const [store] = await Promise.all([Store.open(databaseName), runProgram(wasmUrl, handleExit)]);
  const onVerdict = (verdict: Verdict) => server?.publishVerdict(verdict);
  await callLightNode("start", { ...parameters, store, onVerdict });
  server = new CallServer(channelName, isSkipPending);
}

async function closeNode(): Promise<void> {
  if (server) {
    server.close();
    await callLightNode("close", null);
  }
  reportExit();
}

onmessage = ({ data, ports }: MessageEvent<HostMessage>) => {
  ports[0]?.postMessage(null);
  const task = data.type === "start" ? startNode(data.parameters) : closeNode();
  task.catch((error) =>
    reportExit(describeError(error), error instanceof ProgramLoadError ? error.failure : undefined),
  );
};
