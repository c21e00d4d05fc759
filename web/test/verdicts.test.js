import assert from "node:assert/strict";
import { it } from "node:test";
import { VerdictTracker } from "../dist/verdicts.js";

/** @type {(height: number) => import("@dasnet/light").Verdict} */
const createVerdict = (height) => ({ height, headerHash: String(height), status: "rejected", reason: "" });

it("reports a verdict once, whether its message precedes or follows the list", async () => {
  /** @type {number[]} */
  const reportedHeights = [];
  let storedHeights = [1];
  const tracker = new VerdictTracker(
    async () => storedHeights.map(createVerdict),
    ({ height }) => reportedHeights.push(height),
  );
  await tracker.loadBaseline();
  storedHeights = [1, 2];
  const reconciliation = tracker.reconcileVerdicts();
  tracker.handleVerdict(createVerdict(3));
  await reconciliation;
  tracker.handleVerdict(createVerdict(2));
  storedHeights = [1, 2, 3];
  await tracker.reconcileVerdicts();
  assert.deepEqual(reportedHeights, [3, 2]);
});
