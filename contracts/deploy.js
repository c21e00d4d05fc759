// Deploys the verifier of a roster and, with --batcher, the example inbox. Prints their addresses as JSON.
import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { BaseError, createWalletClient, getAddress, http, isHex, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";

const usage = "usage: PRIVATE_KEY=0x... node deploy.js --rpc-url URL --roster FILE [--batcher ADDRESS]";
const keysPerTable = 95;

/** @param {string} name @param {"abi" | "bin"} extension */
function readArtifact(name, extension) {
  return readFileSync(new URL(`build/${name}_sol_${name}.${extension}`, import.meta.url), "utf8");
}

async function deployContracts() {
  const { values } = parseArgs({
    options: { "rpc-url": { type: "string" }, roster: { type: "string" }, batcher: { type: "string" } },
  });
  const privateKey = process.env.PRIVATE_KEY;
  if (!values["rpc-url"] || !values.roster || !isHex(privateKey)) throw new Error(usage);
  const batcher = values.batcher === undefined ? undefined : getAddress(values.batcher);
  /** @type {{roster_hash: string, network_id: string, epoch: number, storage_keys: string[], relay_keys: string[]}} */
  const roster = JSON.parse(readFileSync(values.roster, "utf8"));
  if (!roster.roster_hash) throw new Error(`${values.roster} is not the output of "dasnet network export-roster"`);
  const account = privateKeyToAccount(privateKey);
  const transport = http(values["rpc-url"]);
  const client = createWalletClient({ account, transport, pollingInterval: 250 }).extend(publicActions);

  let gasUsed = 0;
  /** @param {string} name @param {unknown[]} args */
  async function deployContract(name, ...args) {
    const abi = JSON.parse(readArtifact(name, "abi"));
    const hash = await client.deployContract({ abi, bytecode: `0x${readArtifact(name, "bin")}`, args, chain: null });
    const receipt = await client.waitForTransactionReceipt({ hash });
    if (receipt.status !== "success") throw new Error(`deployment of ${name} reverted in transaction ${hash}`);
    gasUsed += Number(receipt.gasUsed);
    return receipt.contractAddress;
  }

  const keys = [...roster.storage_keys, ...roster.relay_keys];
  const keyTables = [];
  for (let start = 0; start < keys.length; start += keysPerTable) {
    keyTables.push(await deployContract("KeyTable", `0x${keys.slice(start, start + keysPerTable).join("")}`));
  }
  const verifier = await deployContract(
    "CommitmentVerifier",
    `0x${roster.roster_hash}`,
    `0x${roster.network_id}`,
    roster.epoch,
    roster.storage_keys.length,
    roster.relay_keys.length,
    keyTables,
  );
  const inbox = batcher && (await deployContract("ExampleInbox", verifier, batcher));
  return { verifier, inbox, gas_used: gasUsed };
}

try {
  console.log(JSON.stringify(await deployContracts()));
} catch (error) {
  console.error(error instanceof BaseError ? `${error.shortMessage} ${error.details ?? ""}` : String(error));
  process.exitCode = 1;
}
