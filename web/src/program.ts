// Loads the Go program of ../wasm.
import "./wasm_exec.js";

export class ProgramLoadError extends Error {}

declare global {
  /** Defined by wasm/main.go once `runProgram` has resolved. */
  function callLightNode(method: string, parameter: unknown, signal?: AbortSignal): Promise<unknown>;
}

export async function runProgram(wasmUrl: string, handleExit: () => void): Promise<void> {
  const go = new Go();
  const { instance } = await WebAssembly.instantiateStreaming(fetch(wasmUrl), go.importObject).catch((error) => {
    throw new ProgramLoadError(`cannot load ${wasmUrl}: ${error.message}`);
  });
  void go.run(instance).finally(handleExit);
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
