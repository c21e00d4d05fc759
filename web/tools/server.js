import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { extname } from "node:path";

/** @type {Record<string, string>} */
const CONTENT_TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".wasm": "application/wasm",
};

/**
 * Returns a handler that serves the example wallet at /, the package at /dist/, and `networkFile` at /network.toml.
 * @param {string} networkFile
 * @returns {import("node:http").RequestListener}
 */
export function createWalletHandler(networkFile) {
  return async (request, response) => {
    try {
      // URL removes dot segments, so the path stays inside the two served directories.
      const path = new URL(request.url ?? "/", "http://localhost").pathname.replace(/\/$/, "/index.html");
      const directory = path.startsWith("/dist/") ? ".." : "../example";
      const body = await readFile(path === "/network.toml" ? networkFile : new URL(directory + path, import.meta.url));
      response.writeHead(200, { "Content-Type": CONTENT_TYPES[extname(path)] ?? "text/plain" }).end(body);
    } catch {
      response.writeHead(404).end("not found");
    }
  };
}

/**
 * Binds `server` to loopback and returns its host:port.
 * @param {import("node:net").Server} server
 */
export async function listenOnLoopback(server, port = 0) {
  await once(server.listen(port, "127.0.0.1"), "listening");
  return `127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}
