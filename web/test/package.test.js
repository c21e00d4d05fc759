import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { basename } from "node:path";
import { it } from "node:test";
import { createWalletHandler, listenOnLoopback } from "../tools/server.js";

function resolveDevelopmentEntry() {
  const flags = ["--conditions=browser", "--conditions=development", "--input-type=module", "--eval"];
  const script = 'console.log(import.meta.resolve("@dasnet/light"))';
  return execFileSync(process.execPath, [...flags, script], { encoding: "utf8" }).trim();
}

it("gives development servers an entry that the dependency optimizer of Vite 7 does not move", () => {
  const entry = resolveDevelopmentEntry();
  assert.doesNotMatch(entry, /\.[cm]?[jt]s$/);
  assert.equal(readFileSync(new URL(entry), "utf8"), 'export * from "./index.js";\n');
});

it(
  "gives unbundled development servers an entry that they serve as JavaScript",
  { todo: "known issue: browsers refuse the MIME type of development.jsx" },
  async (test) => {
    const server = createServer(createWalletHandler(""));
    test.after(() => server.close());
    const response = await fetch(
      `http://${await listenOnLoopback(server)}/dist/${basename(resolveDevelopmentEntry())}`,
    );
    assert.equal(response.status, 200);
    assert.equal(response.headers.get("Content-Type"), "text/javascript");
  },
);

it("can be imported in Node.js, where starting a node names what is missing", async () => {
  const { LightNode } = await import("@dasnet/light");
  await assert.rejects(LightNode.start({ network: "" }), { name: "Error", message: /needs a browser.*indexedDB/ });
});
