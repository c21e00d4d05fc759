import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";

/**
 * Starts headless Chromium with a new profile on disk, which closing the context deletes.
 * @param {string[]} [extraFlags]
 */
export function launchBrowser(extraFlags = []) {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find(existsSync);
  if (!executablePath) throw new Error("chromium is not on PATH; install it, or set CHROMIUM to its executable");
  const args = [
    "--disable-gpu",
    "--disable-quic",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ...extraFlags,
  ];
  return chromium.launchPersistentContext("", { executablePath, args });
}

/**
 * Navigates `page` to a document without scripts at `walletUrl`, and returns a handle of the class LightNode in it.
 * @param {import("playwright-core").Page} page
 * @param {string} walletUrl
 */
export async function importLightNode(page, walletUrl) {
  await page.goto(`${walletUrl}/network.toml`);
  return page.evaluateHandle(
    async (url) => /** @type {typeof import("@dasnet/light")} */ (await import(url)).LightNode,
    "/dist/index.js",
  );
}
