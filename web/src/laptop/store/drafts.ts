import { Database, inTime, type Schema } from "./database";

const SCHEMA: Schema = {
  stores: ["drafts"],
  upgrade({ db }, from) {
    if (from === 0) db.createObjectStore("drafts", { keyPath: "id" });
  },
};

/** Words that were typed for a story, and are in none of its edits yet. */
export interface Draft {
  id: string;
  story: string;
  text: string;
}

/** A user's unposted comments. They are in a database of their own, so no lock on the logs holds them up. */
export class Drafts {
  readonly #name: string;
  readonly #database: Database;

  constructor(user: string) {
    this.#name = `quillhouse.drafts/${user}`;
    this.#database = new Database(this.#name, SCHEMA);
  }

  async all(): Promise<Draft[]> {
    if (!(await inTime(indexedDB.databases())).some(({ name }) => name === this.#name)) return [];
    return (await this.#database.transact("readonly", (store) => store("drafts").getAll())).result;
  }

  /** Calls of this and `drop` take effect in their order. */
  async keep(draft: Draft): Promise<void> {
    await this.#database.transact("readwrite", (store) => store("drafts").put(draft));
  }

  async drop(id: string): Promise<void> {
    await this.#database.transact("readwrite", (store) => store("drafts").delete(id));
  }

  close(): void {
    this.#database.close();
  }
}
