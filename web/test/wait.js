import { setTimeout } from "node:timers/promises";

export const TIMEOUT_MS = 60_000;

/**
 * @param {string} description
 * @param {() => unknown} checkCondition
 */
export async function waitUntil(description, checkCondition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await checkCondition())) {
    if (Date.now() > deadline) throw new Error(`timeout of ${TIMEOUT_MS} ms while waiting until ${description}`);
    await setTimeout(50);
  }
}
