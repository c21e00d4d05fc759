// Runs the Go light node and answers the calls of one WorkerConnection.
import type { Call, PageMessage, StartParameters, WorkerMessage } from "./messages.js";
import { Store } from "./store.js";
import type { Verdict } from "./types.js";
import "./wasm_exec.js";

/** Defined by wasm/main.go. */
declare function callLightNode(method: string, parameter: unknown, signal: AbortSignal): Promise<unknown>;

const runningCalls = new Map<number, AbortController>();

function sendMessage(message: WorkerMessage): void {
  postMessage(message);
}

async function runProgram(wasmUrl: string): Promise<void> {
  const go = new Go();
  const { instance } = await WebAssembly.instantiateStreaming(fetch(wasmUrl), go.importObject).catch((error) => {
    throw new Error(`cannot load ${wasmUrl}: ${error.message}`);
  });
  void go.run(instance).finally(() => sendMessage({ type: "exit" }));
}

async function prepareStart({ databaseName, wasmUrl, ...parameters }: StartParameters) {
  const [store] = await Promise.all([Store.open(databaseName), runProgram(wasmUrl)]);
  const onVerdict = (verdict: Verdict) => sendMessage({ type: "verdict", verdict });
  return { ...parameters, store, onVerdict };
}

async function answerCall({ id, method, parameter }: Call): Promise<void> {
  const controller = new AbortController();
  runningCalls.set(id, controller);
  try {
    const argument = method === "start" ? await prepareStart(parameter) : parameter;
    sendMessage({ type: "result", id, result: await callLightNode(method, argument, controller.signal) });
  } catch (error) {
    sendMessage({ type: "error", id, message: error instanceof Error ? error.message : String(error) });
  } finally {
    runningCalls.delete(id);
  }
}

onmessage = ({ data }: MessageEvent<PageMessage>) => {
  if (data.method === "cancel") runningCalls.get(data.id)?.abort();
  else void answerCall(data);
};
