import { setTimeout } from "node:timers/promises";

export const TIMEOUT_MS = 60_000;

/**
 * @param {string} description
 * @param {() => unknown} checkCondition
 * @param {() => Promise<string>} [describeState] adds to the message of a timeout
 */
export async function waitUntil(description, checkCondition, describeState) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await checkCondition())) {
    if (Date.now() > deadline) {
      const state = describeState ? `\n${await describeState().catch(String)}` : "";
      throw new Error(`timeout of ${TIMEOUT_MS} ms while waiting until ${description}${state}`);
    }
    await setTimeout(50);
  }
}
