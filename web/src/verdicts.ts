import type { Verdict } from "./types.js";

/** The fewest new verdicts between two reconciliations whose only purpose is to delete expired keys. */
const MIN_GROWTH_COUNT = 1024;

const formatKey = ({ headerHash, status }: Verdict) => `${headerHash}:${status}`;
const isFinal = ({ status }: Verdict) => status !== "unknown";

/** Finds the final verdicts that a worker stored, but did not publish before it ended. */
export class VerdictTracker {
  /** The final verdicts that were reported, or that precede this client. */
  readonly #knownKeys = new Set<string>();
  /** Those reported from a list, which the running worker may be about to publish. */
  readonly #recoveredKeys = new Set<string>();
  readonly #listVerdicts: () => Promise<Verdict[]>;
  readonly #reportVerdict: (verdict: Verdict) => void;
  #maxKeyCount = Infinity;

  constructor(listVerdicts: () => Promise<Verdict[]>, reportVerdict: (verdict: Verdict) => void) {
    this.#listVerdicts = listVerdicts;
    this.#reportVerdict = reportVerdict;
  }

  async loadBaseline(): Promise<void> {
    for (const verdict of (await this.#listVerdicts()).filter(isFinal)) this.#knownKeys.add(formatKey(verdict));
    this.#updateMaxKeyCount();
  }

  handleVerdict(verdict: Verdict): void {
    const key = formatKey(verdict);
    if (isFinal(verdict)) this.#knownKeys.add(key);
    if (!this.#recoveredKeys.delete(key)) this.#reportVerdict(verdict);
    if (this.#knownKeys.size > this.#maxKeyCount) void this.reconcileVerdicts();
  }

  /** Reports the missed verdicts, and deletes the keys of those that the node no longer holds. */
  async reconcileVerdicts(): Promise<void> {
    this.#updateMaxKeyCount();
    const expiredKeys = new Set(this.#knownKeys);
    const verdicts = await this.#listVerdicts().catch(() => []); // It rejects only after the connection has ended.
    for (const verdict of verdicts.filter(isFinal)) {
      const key = formatKey(verdict);
      expiredKeys.delete(key);
      if (this.#knownKeys.has(key)) continue;
      this.#knownKeys.add(key);
      this.#recoveredKeys.add(key);
      this.#reportVerdict(verdict);
    }
    for (const key of expiredKeys) {
      this.#knownKeys.delete(key);
      this.#recoveredKeys.delete(key);
    }
    this.#updateMaxKeyCount();
  }

  #updateMaxKeyCount(): void {
    this.#maxKeyCount = 2 * this.#knownKeys.size + MIN_GROWTH_COUNT;
  }
}
