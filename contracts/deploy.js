// Deploys the verifier of a network, unless --verifier names one, and submits the links that it lacks.
// With --batcher it also deploys the example inbox. Prints the addresses as JSON.
import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { BaseError, createWalletClient, getAddress, http, isHex, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";

const usage = "usage: PRIVATE_KEY=0x... node deploy.js --rpc-url URL --roster FILE [--verifier ADDRESS] [--batcher ADDRESS]";
const keysPerTable = 95;

/** @param {string} name @param {"abi" | "bin"} extension */
function readArtifact(name, extension) {
  return readFileSync(new URL(`build/${name}_sol_${name}.${extension}`, import.meta.url), "utf8");
}

/**
 * @typedef {object} Epoch
 * @property {number} epoch
 * @property {string} roster_hash
 * @property {string} administrators_hash
 * @property {string} [summary]
 * @property {number} threshold
 * @property {string[]} administrator_keys
 * @property {string[]} storage_keys
 * @property {string[]} relay_keys
 */

async function deployContracts() {
  const { values } = parseArgs({
    options: {
      "rpc-url": { type: "string" },
      roster: { type: "string" },
      verifier: { type: "string" },
      batcher: { type: "string" },
    },
  });
  const privateKey = process.env.PRIVATE_KEY;
  if (!values["rpc-url"] || !values.roster || !isHex(privateKey)) throw new Error(usage);
  const batcher = values.batcher === undefined ? undefined : getAddress(values.batcher);
  /** @type {Epoch & {network_id: string, links: Epoch[]}} */
  const root = JSON.parse(readFileSync(values.roster, "utf8"));
  if (!root.administrators_hash) {
    throw new Error(`${values.roster} is not the output of "dasnet network export-roster" of this release`);
  }
  const account = privateKeyToAccount(privateKey);
  const transport = http(values["rpc-url"]);
  const client = createWalletClient({ account, transport, pollingInterval: 250 }).extend(publicActions);

  let gasUsed = 0;
  /** @param {string} description @param {`0x${string}`} hash */
  async function waitForSuccess(description, hash) {
    const receipt = await client.waitForTransactionReceipt({ hash });
    if (receipt.status !== "success") throw new Error(`${description} reverted in transaction ${hash}`);
    gasUsed += Number(receipt.gasUsed);
    return receipt;
  }

  /** @param {string} name @param {unknown[]} args */
  async function deployContract(name, ...args) {
    const abi = JSON.parse(readArtifact(name, "abi"));
    const hash = await client.deployContract({ abi, bytecode: `0x${readArtifact(name, "bin")}`, args, chain: null });
    return getAddress((await waitForSuccess(`deployment of ${name}`, hash)).contractAddress ?? "");
  }

  /** Reuses each of `previousTables` that has the right keys. @param {Epoch} epoch @param {`0x${string}`[]} previousTables */
  async function deployKeyTables(epoch, previousTables) {
    const keys = [...epoch.storage_keys, ...epoch.relay_keys];
    const tables = [];
    for (let start = 0; start < keys.length; start += keysPerTable) {
      const content = keys.slice(start, start + keysPerTable).join("");
      const address = previousTables.at(start / keysPerTable);
      const isUnchanged = address !== undefined && (await client.getCode({ address })) === `0x00${content}`;
      tables.push(isUnchanged ? address : await deployContract("KeyTable", `0x${content}`));
    }
    return [epoch.storage_keys.length, epoch.relay_keys.length, tables];
  }

  const hashes = [root.roster_hash, root.administrators_hash, root.network_id].map((hash) => `0x${hash}`);
  const verifier = values.verifier
    ? getAddress(values.verifier)
    : await deployContract("CommitmentVerifier", ...hashes, root.epoch, ...(await deployKeyTables(root, [])));
  const contract = { address: verifier, abi: JSON.parse(readArtifact("CommitmentVerifier", "abi")) };
  /** @param {string} functionName @param {unknown[]} args */
  const read = (functionName, ...args) => client.readContract({ ...contract, functionName, args });
  if ((await read("rosterHash")) !== hashes[0] || (await read("administratorsHash")) !== hashes[1]) {
    throw new Error(`the verifier at ${verifier} has other keys in its root epoch than ${values.roster}`);
  }

  let previous = /** @type {Epoch} */ (root);
  for (const next of root.links) {
    if (next.epoch > Number(await read("latestEpoch"))) {
      const { keyTables } = /** @type {{keyTables: `0x${string}`[]}} */ (await read("getRoster", previous.epoch));
      const administrators = [previous.threshold, `0x${previous.administrator_keys.join("")}`];
      const args = [`0x${next.summary}`, ...administrators, ...(await deployKeyTables(next, keyTables))];
      const hash = await client.writeContract({ ...contract, functionName: "acceptLink", args, chain: null });
      await waitForSuccess(`the link to epoch ${next.epoch}`, hash);
    }
    previous = next;
  }
  const inbox = batcher && (await deployContract("ExampleInbox", verifier, batcher));
  return { verifier, inbox, latest_epoch: await read("latestEpoch"), gas_used: gasUsed };
}

try {
  console.log(JSON.stringify(await deployContracts()));
} catch (error) {
  console.error(error instanceof BaseError ? `${error.shortMessage} ${error.details ?? ""}` : String(error));
  process.exitCode = 1;
}
