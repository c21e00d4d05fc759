import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, firefox } from "playwright-core";

/**
 * @param {string} variable the environment variable that overrides the search
 * @param {string[]} names
 */
function findExecutable(variable, names) {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const candidates = names.flatMap((name) => directories.map((directory) => join(directory, name)));
  const executablePath = process.env[variable] ?? candidates.find(existsSync);
  if (!executablePath) throw new Error(`${names[0]} is not on PATH; install it, or set ${variable} to its executable`);
  return executablePath;
}

/**
 * Starts headless Firefox, which accepts any TLS certificate and resolves no host name. playwright-core 1.66
 * cannot drive Firefox ESR 153, which lacks the WebDriver BiDi command emulation.setMediaFeaturesOverride.
 */
export function launchFirefox() {
  return firefox.launchPersistentContext("", {
    channel: "moz-firefox",
    executablePath: findExecutable("FIREFOX", ["firefox-esr", "firefox"]),
    ignoreHTTPSErrors: true,
    firefoxUserPrefs: { "network.dns.disabled": true },
  });
}

/**
 * Starts headless Chromium with a new profile on disk, which closing the context deletes.
 * @param {string[]} [extraFlags]
 */
export function launchChromium(extraFlags = []) {
  const executablePath = findExecutable("CHROMIUM", ["chromium"]);
  const args = [
    "--disable-gpu",
    "--disable-quic",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ...extraFlags,
  ];
  return chromium.launchPersistentContext("", {
    executablePath,
    args,
    permissions: ["clipboard-read", "clipboard-write"],
  });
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
