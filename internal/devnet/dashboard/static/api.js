// The devnet's JSON routes. A null latency is infinite or was not measured.

/**
 * @typedef {object} Block
 * @property {number} height 0 until the producer has assigned one
 * @property {string} [header_hash]
 * @property {number} sequence -1 for a block that the devnet did not submit
 * @property {boolean} honest
 * @property {boolean} [released] whether the producer has published a block that it withheld
 * @property {boolean} is_sampling whether the block is too new for its missing verdicts to count as unknown
 * @property {boolean} is_during_outage
 * @property {number} variant
 * @property {number} size_bytes
 * @property {string} behavior
 * @property {string} [expected]
 * @property {string} [error]
 * @property {number} light_nodes
 * @property {number} available
 * @property {number} unknown
 * @property {number} rejected
 * @property {number} reporting
 * @property {Record<string, number>} [unknown_reasons]
 * @property {Record<string, number>} [rejection_reasons]
 * @property {number | null} verdict_p50_ms
 * @property {number | null} verdict_p99_ms
 * @property {number | null} rejection_max_ms
 * @property {number | null} rebuild_ms
 */

/**
 * @typedef {object} Run
 * @property {string} [scenario]
 * @property {number} storage_count
 * @property {number} relay_count
 * @property {number} light_count
 * @property {number} block_size_bytes
 * @property {number} interval_ns
 * @property {string[]} [labels]
 */

/**
 * @typedef {object} NodeHealth
 * @property {string} role
 * @property {number} index
 * @property {string} http
 * @property {boolean} colluding
 * @property {"ready" | "catching-up" | "down"} health
 */

/**
 * @typedef {object} Outage
 * @property {string} role
 * @property {number} max_down_count
 * @property {number} node_count
 * @property {number} start_unix_micro
 * @property {number} [end_unix_micro] absent while the outage lasts
 */

/**
 * @typedef {object} Square
 * @property {number} width
 * @property {number} cell_size
 * @property {Uint8Array} cells the flags of each cell, row-major
 * @property {Record<string, number>} recoveries storage nodes by recovery state
 * @property {Defect | null} defect
 */

/**
 * @typedef {object} Defect
 * @property {"cell" | "row" | "row-root" | "column-root" | "padding"} kind
 * @property {number | null} row
 * @property {number | null} column
 */

/**
 * @typedef {object} BlockList
 * @property {Run} run
 * @property {boolean} has_load
 * @property {boolean} has_ended
 * @property {Block[]} blocks the recent blocks, oldest first
 * @property {Outage[]} outages oldest first
 * @property {Block | null} latest the newest block that is past sampling
 * @property {number} overdue_count
 * @property {number} overdue_age_ms
 */

/**
 * @typedef {object} Phase
 * @property {string} role
 * @property {string} stage
 * @property {number} node_count
 * @property {number | null} half_ms
 * @property {number | null} p90_ms
 * @property {number | null} last_ms
 * @property {string[]} [last_nodes]
 */

const requestTimeoutMs = 15000;

/** @param {string} route */
async function fetchJson(route) {
  const response = await fetch(route, { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) throw new Error(`${route} returned status ${response.status}`);
  return response.json();
}

/** @returns {Promise<BlockList>} */
export function fetchBlocks() {
  return fetchJson("api/blocks");
}

/**
 * @param {string} headerHash
 * @returns {Promise<Phase[]>}
 */
export function fetchPhases(headerHash) {
  return fetchJson(`api/phases/${headerHash}`);
}

/** @returns {Promise<NodeHealth[]>} */
export function fetchNodes() {
  return fetchJson("api/nodes");
}

/**
 * @param {string} headerHash
 * @returns {Promise<Square>}
 */
export async function fetchSquare(headerHash) {
  const reply = await fetchJson(`api/squares/${headerHash}`);
  return { ...reply, cells: Uint8Array.from(atob(reply.cells), (character) => character.charCodeAt(0)) };
}
