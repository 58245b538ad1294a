import { type Id, type Passage, type Replaced, spellId, type WordingEvent } from "../../laptop";

/** A suggested change to one place in the body. It never changes. */
export interface Part {
  readonly id: Id;
  /** The new words. */
  readonly text: string;
  readonly passage: Passage;
  readonly replaces: Replaced;
}

/** How a suggestion read at one time. It never changes, so nobody accepts words that they were not shown. */
export class Wording {
  readonly key: string;
  readonly revision: number;
  readonly after: readonly Id[];
  readonly heard: WordingEvent["heard"];
  /** Undefined for a suggestion of release 0.2. */
  readonly saw: readonly Id[] | undefined;
  readonly #partIds: readonly Id[];
  readonly #partOf: (id: Id) => Part | undefined;
  #parts: readonly Part[] = [];

  constructor(
    readonly id: Id,
    event: Omit<WordingEvent, "thread" | "saw"> & { saw: readonly Id[] | undefined },
    partOf: (id: Id) => Part | undefined,
  ) {
    this.key = spellId(id);
    this.revision = event.revision;
    this.after = event.after;
    this.heard = event.heard;
    this.saw = event.saw;
    this.#partIds = event.parts;
    this.#partOf = partOf;
  }

  /** Whether it withdraws the suggestion. */
  get isEmpty(): boolean {
    return this.#partIds.length === 0;
  }

  /** Whether all its parts have arrived. */
  get isWhole(): boolean {
    return this.parts.length === this.#partIds.length;
  }

  /** None until all have arrived. */
  get parts(): readonly Part[] {
    if (this.#parts.length < this.#partIds.length) {
      const here = this.#partIds.flatMap((id) => this.#partOf(id) ?? []);
      if (here.length === this.#partIds.length) this.#parts = here;
    }
    return this.#parts;
  }

  readsAs(other: Wording): boolean {
    const spelled = ({ parts }: Wording) =>
      JSON.stringify(parts.map(({ text, passage }) => [text, passage.quote]));
    return spelled(this) === spelled(other);
  }
}

/**
 * The wordings that a suggestion's writer has given it, in whatever order they arrive. Each names those that
 * it replaces. If two of her laptops reword it at once, one counts, and the other stays as its rival.
 */
export class Wordings {
  readonly #all = new Map<string, Wording>();
  readonly #replaced = new Set<string>();
  readonly #standing = new Map<string, Wording>();
  #lastWithWords: Wording | undefined;
  #nextRevision = 0;

  add(wording: Wording): void {
    this.#all.set(wording.key, wording);
    if (!this.#replaced.has(wording.key)) this.#standing.set(wording.key, wording);
    for (const key of wording.after.map(spellId)) {
      this.#replaced.add(key);
      this.#standing.delete(key);
    }
    this.#nextRevision = Math.max(this.#nextRevision, wording.revision + 1);
    const last = this.#lastWithWords;
    if (!wording.isEmpty && (!last || latestFirst(wording, last) < 0))
      this.#lastWithWords = wording;
  }

  find(key: string): Wording | undefined {
    return this.#all.get(key);
  }

  /** The one that counts. A withdrawal does not hide words that it had not seen. */
  get current(): Wording | undefined {
    let current: Wording | undefined;
    for (const each of this.#standing.values())
      if (
        !current ||
        (Number(each.isEmpty) - Number(current.isEmpty) || latestFirst(each, current)) < 0
      )
        current = each;
    return current;
  }

  get lastWithWords(): Wording | undefined {
    return this.#lastWithWords;
  }

  get rivals(): Wording[] {
    const { current } = this;
    return [...this.#standing.values()]
      .filter((each) => current && !each.isEmpty && !each.readsAs(current))
      .sort(latestFirst);
  }

  get nextRevision(): number {
    return this.#nextRevision;
  }

  get replacedByNext(): Wording[] {
    const { rivals } = this;
    return [...this.#standing.values()].filter((each) => !rivals.includes(each));
  }
}

function latestFirst(a: Wording, b: Wording): number {
  return b.revision - a.revision || (a.key < b.key ? -1 : 1);
}
