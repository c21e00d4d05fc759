import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { it } from "node:test";

it("gives development servers an entry that the dependency optimizer of Vite 7 does not move", () => {
  const flags = ["--conditions=browser", "--conditions=development", "--input-type=module", "--eval"];
  const script = 'console.log(import.meta.resolve("@dasnet/light"))';
  const entry = execFileSync(process.execPath, [...flags, script], { encoding: "utf8" }).trim();
  assert.doesNotMatch(entry, /\.[cm]?[jt]s$/);
  assert.equal(readFileSync(new URL(entry), "utf8"), 'export * from "./index.js";\n');
});
