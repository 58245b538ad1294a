import type { Author, ReadonlyReplica, Section } from "../../laptop";
import { type Card, CardSet } from "./card-set";
import type { Clash } from "./clashes";
import { CutHints } from "./cut-hints";
import type { Work } from "./fair-turns";
import { CARD_STATUSES, type CardStatus, type ReviewAnnotations } from "./review-annotations";

/** In the order of the page. */
export const SECTIONS_IN_ORDER = ["headline", "note", "body"] as const satisfies Section[];

interface Filed {
  readonly clash: Clash;
  readonly set: CardSet;
}

/** Files each clash in a card, by its section and by who has checked all of its steps. */
export class CardIndex {
  readonly sets: readonly CardSet[];
  readonly hints: CutHints;
  readonly #replica: ReadonlyReplica;
  readonly #annotations: ReviewAnnotations;
  readonly #filed = new Map<Author, Map<number, Filed>>();
  /** Authors who have had steps checked since their clashes were filed. */
  readonly #checked = new Set<Author>();
  /** Cards that have lost a clash, and so may have to shrink or come apart. */
  readonly #thinned = new Set<Card>();
  readonly #changed = new Set<Card>();

  constructor(replica: ReadonlyReplica, annotations: ReviewAnnotations) {
    this.#replica = replica;
    this.#annotations = annotations;
    this.hints = new CutHints(replica);
    this.sets = SECTIONS_IN_ORDER.flatMap((section) =>
      CARD_STATUSES.map((status) => new CardSet(replica, section, status)),
    );
  }

  setOf(section: Section | undefined, status: CardStatus): CardSet {
    return this.sets.find((set) => set.section === section && set.status === status) as CardSet;
  }

  /** The cards of any status that have some of these characters. */
  overlapping(characters: Pick<Clash, "first" | "last">): Card[] {
    return this.sets.flatMap((set) => (set.cards.length > 0 ? set.overlapping(characters) : []));
  }

  /** Replaces what was known of the part of an edit that begins with this step. */
  file(author: Author, step: number, clash: Clash | undefined): void {
    const filed = this.#filed.get(author) ?? new Map<number, Filed>();
    this.#filed.set(author, filed);
    const old = filed.get(step);
    const set = clash && this.#setFor(clash);
    const card = old?.set.remove(old.clash);
    const isCovered = clash && old && old.set === set && this.#covers(clash, old.clash);
    if (card && !isCovered) this.#thinned.add(card);
    if (clash && set) {
      filed.set(step, { clash, set });
      this.#changed.add(set.add(clash));
    } else filed.delete(step);
  }

  onChecked(authors: Iterable<Author>): void {
    for (const author of authors) this.#checked.add(author);
  }

  /** Somebody has cut some of a card's text. */
  onCut(card: Card): void {
    this.#changed.add(card);
  }

  /** Brings the cards and their hints up to date with all that it has been told. */
  *settle(): Work {
    for (const author of drain(this.#checked)) {
      for (const { clash, set } of this.#filed.get(author)?.values() ?? []) {
        if (this.#statusOf(clash) !== set.status) this.file(author, clash.step, clash);
        yield;
      }
    }
    for (const thinned of drain(this.#thinned)) {
      const set = this.setOf(thinned.section, thinned.status);
      // Another card may have taken it in since. There is no pause here, or a card would blink.
      for (const card of set.overlapping(thinned))
        for (const clash of set.dissolve(card)) this.#changed.add(set.add(clash));
      yield;
    }
    for (const card of drain(this.#changed)) yield this.hints.update(card);
    yield* this.hints.findCopies();
  }

  #statusOf({ own, others }: Clash): CardStatus {
    return this.#annotations.statusOf(own.concat(others));
  }

  #setFor(clash: Clash): CardSet {
    const range = this.#replica.rangeOf(clash.first, clash.first);
    return this.setOf(range?.section, this.#statusOf(clash));
  }

  #covers(wide: Clash, narrow: Clash): boolean {
    const replica = this.#replica;
    return !replica.precedes(narrow.first, wide.first) && !replica.precedes(wide.last, narrow.last);
  }
}

/** Each stays in the set until it has been dealt with, so work that is dropped halfway loses none. */
function* drain<T>(set: Set<T>): Generator<T> {
  for (const each of set) {
    yield each;
    set.delete(each);
  }
}
