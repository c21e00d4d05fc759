// Builds dist/light.wasm, and copies the matching runtime from the Go toolchain.
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

const env = { ...process.env, GOOS: "js", GOARCH: "wasm" };
execFileSync("go", ["build", "-trimpath", "-ldflags=-s -w", "-o", "dist/light.wasm", "./wasm"], {
  env,
  stdio: "inherit",
});

const goRoot = execFileSync("go", ["env", "GOROOT"], { encoding: "utf8" }).trim();
// copyFileSync would keep the read-only mode of a toolchain in the module cache.
writeFileSync("dist/wasm_exec.js", readFileSync(join(goRoot, "lib/wasm/wasm_exec.js")));

// The development server of Vite 7 moves a dependency whose entry ends in .js, away from worker.js and light.wasm.
writeFileSync("dist/development.jsx", 'export * from "./index.js";\n');
