// Serves the example wallet on loopback.
import { existsSync } from "node:fs";
import { createServer } from "node:http";
import { resolve } from "node:path";
import { createWalletHandler, listenOnLoopback } from "./server.js";

const [networkArgument, port = "7490"] = process.argv.slice(2);
// npm runs scripts in the package's directory, and passes the caller's in INIT_CWD.
const networkFile = resolve(process.env.INIT_CWD ?? ".", networkArgument ?? "network.toml");
if (!existsSync(networkFile)) {
  console.error(`${networkFile} does not exist\nusage: npm run example -- NETWORK_FILE [PORT]`);
  process.exit(2);
}
const address = await listenOnLoopback(createServer(createWalletHandler(networkFile)), Number(port));
console.log(`example wallet: http://${address}/`);
