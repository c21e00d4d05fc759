import { acquireLock } from "./locks.js";

const SCHEMA_VERSION = 1;
const OBJECT_STORE = "entries";
// The previous worker holds the lock until the browser has terminated it.
const LOCK_TIMEOUT_MS = 5000;
/** The keys without which the other records are meaningless (docs/formats/light-store.md). */
const IDENTITY_KEYS = ["network", "roster", "secret", "secret-copy", "progress", "skip"];

type RequestFactory<Result> = (entries: IDBObjectStore) => IDBRequest<Result>;

/** The Go package's Store on IndexedDB. Each method resolves when its transaction has committed. */
export class Store {
  /** The values of IDENTITY_KEYS, which a new database receives if the browser has deleted this one. */
  readonly #identity = new Map<string, Uint8Array>();
  #database: IDBDatabase;

  private constructor(database: IDBDatabase) {
    this.#database = database;
  }

  /** Opens the database, and excludes other workers from it until this one terminates. */
  static async open(databaseName: string): Promise<Store> {
    await lockDatabase(databaseName);
    return new Store(await openDatabase(databaseName, new Map()));
  }

  async get(key: string): Promise<Uint8Array | undefined> {
    const value = await this.#runRequest("readonly", (entries) => entries.get(key));
    this.#recordIdentity(key, value);
    return value;
  }

  async put(key: string, value: Uint8Array): Promise<void> {
    await this.#runRequest("readwrite", (entries) => entries.put(value, key));
    this.#recordIdentity(key, value);
  }

  async delete(key: string): Promise<void> {
    await this.#runRequest("readwrite", (entries) => {
      const progress = this.#identity.get("progress");
      if (key === "skip" && progress) entries.put(progress, "progress"); // #getInitialEntries may have omitted it.
      return entries.delete(key);
    });
    this.#identity.delete(key);
  }

  /** Returns all keys, and their values in the same order. */
  async list(): Promise<[IDBValidKey[], Uint8Array[]]> {
    let keyRequest!: IDBRequest<IDBValidKey[]>;
    const values = await this.#runRequest("readonly", (entries) => {
      keyRequest = entries.getAllKeys();
      return entries.getAll();
    });
    keyRequest.result.forEach((key, index) => this.#recordIdentity(String(key), values[index]));
    return [keyRequest.result, values];
  }

  #recordIdentity(key: string, value: Uint8Array | undefined): void {
    if (value && IDENTITY_KEYS.includes(key)) this.#identity.set(key, value);
  }

  /** A pending skip is void without the block records, so it becomes an absent progress, which has its effect. */
  #getInitialEntries(): Map<string, Uint8Array> {
    const entries = new Map(this.#identity);
    if (entries.delete("skip")) entries.delete("progress");
    return entries;
  }

  /** Retries once on a new connection, because the browser closes this one when it clears the site's data. */
  async #runRequest<Result>(mode: IDBTransactionMode, createRequest: RequestFactory<Result>): Promise<Result> {
    try {
      return await runTransaction(this.#database, mode, createRequest);
    } catch {
      this.#database.close();
      this.#database = await openDatabase(this.#database.name, this.#getInitialEntries());
      return runTransaction(this.#database, mode, createRequest);
    }
  }
}

/** Opens the database, and creates it with `initialEntries` if it does not exist. */
function openDatabase(databaseName: string, initialEntries: Map<string, Uint8Array>): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(databaseName, SCHEMA_VERSION);
    request.onupgradeneeded = () => {
      const entries = request.result.createObjectStore(OBJECT_STORE);
      initialEntries.forEach((value, key) => entries.put(value, key));
    };
    request.onsuccess = () => {
      // An open connection would block indexedDB.deleteDatabase.
      request.result.onversionchange = () => request.result.close();
      resolve(request.result);
    };
    request.onerror = () => reject(request.error);
  });
}

function runTransaction<Result>(
  database: IDBDatabase,
  mode: IDBTransactionMode,
  createRequest: RequestFactory<Result>,
): Promise<Result> {
  const listeners = new AbortController();
  return new Promise<Result>((resolve, reject) => {
    const transaction = database.transaction(OBJECT_STORE, mode, { durability: "strict" });
    const request = createRequest(transaction.objectStore(OBJECT_STORE));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
    // Chromium fires neither event at a transaction that starts while it clears the site's data.
    const handleClose = () => reject(new Error(`the browser closed database "${database.name}" during a transaction`));
    database.addEventListener("close", handleClose, { signal: listeners.signal });
  }).finally(() => listeners.abort());
}

async function lockDatabase(databaseName: string): Promise<void> {
  const signal = AbortSignal.timeout(LOCK_TIMEOUT_MS);
  await acquireLock(`dasnet:${databaseName}`, signal).catch((error) => {
    if (!signal.aborted) throw error;
    throw new Error(
      `database "${databaseName}" is in use by a light node with another network file or package version; ` +
        "close its tab, or pass another databaseName",
    );
  });
}
