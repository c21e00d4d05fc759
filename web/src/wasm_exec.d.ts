// The build copies wasm_exec.js from the Go toolchain. It defines this global class.
export {};

declare global {
  class Go {
    importObject: WebAssembly.Imports;
    /** Runs main until it blocks. The promise resolves when the program exits. */
    run(instance: WebAssembly.Instance): Promise<void>;
  }
}
