import assert from "node:assert/strict";
import { it } from "node:test";
import { CallServer } from "../dist/server.js";

it("does not make the next worker repeat a skip after a connection without a verdict", async (test) => {
  // The node connects and disconnects between two reads of its status.
  Reflect.set(globalThis, "callLightNode", async () => ({ onDemand: false, connected: false }));
  const server = new CallServer("skip");
  const channel = new BroadcastChannel("skip");
  test.after(() => [server, channel].forEach((endpoint) => endpoint.close()));
  channel.postMessage({ type: "call", id: "1", clientId: "1", method: "skipBacklog", parameter: null });
  const mode = await new Promise(
    (resolve) => (channel.onmessage = ({ data }) => data.type === "mode" && resolve(data)),
  );
  assert.equal(mode.isSkipPending, false);
});
