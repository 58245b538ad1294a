import {
  firstWhere,
  type Id,
  type IdRange,
  type ReadonlyReplica,
  type Section,
  type SectionRange,
} from "../../laptop";
import type { Clash } from "./clashes";
import type { CardStatus } from "./review-annotations";
import { StepSet } from "./steps";

interface Characters {
  readonly first: Id;
  readonly last: Id;
}

/**
 * What a person is asked to check: clashes of one status whose characters overlap. Those include
 * deleted ones, so a card outlives its sentence.
 */
export class Card implements SectionRange, Characters {
  readonly clashes = new Set<Clash>();
  first: Id;
  last: Id;
  readonly #replica: ReadonlyReplica;
  readonly #steps = new StepSet();

  constructor(
    replica: ReadonlyReplica,
    readonly section: Section,
    readonly status: CardStatus,
    { first, last }: Characters,
  ) {
    this.#replica = replica;
    this.first = first;
    this.last = last;
  }

  get from(): number {
    return this.#replica.rangeOf(this.first, this.first)?.from ?? 0;
  }

  get to(): number {
    return this.#replica.rangeOf(this.last, this.last)?.to ?? 0;
  }

  /** The steps on both sides of its clashes, which a check lists. */
  get steps(): readonly IdRange[] {
    return this.#steps.ranges;
  }

  include({ first, last }: Characters, steps: readonly IdRange[]): void {
    if (this.#replica.precedes(first, this.first)) this.first = first;
    if (this.#replica.precedes(this.last, last)) this.last = last;
    for (const range of steps) this.#steps.add(range);
  }
}

/** The cards of one status in one section, in the order of the text. A look-up is O(log² n). */
export class CardSet {
  readonly #replica: ReadonlyReplica;
  readonly #cards: Card[] = [];

  constructor(
    replica: ReadonlyReplica,
    readonly section: Section,
    readonly status: CardStatus,
  ) {
    this.#replica = replica;
  }

  get cards(): readonly Card[] {
    return this.#cards;
  }

  /** Those that touch a range of positions. */
  between(from: number, to: number): Card[] {
    const all = this.#cards;
    return all.slice(
      firstWhere(all, (card) => card.to >= from),
      firstWhere(all, (card) => card.from > to),
    );
  }

  overlapping(characters: Characters): Card[] {
    return this.#cards.slice(...this.#indexesOf(characters));
  }

  /** Returns the card that the clash has joined. If it joins several, the largest takes in the rest. */
  add(clash: Clash): Card {
    const [start, end] = this.#indexesOf(clash);
    const [card = new Card(this.#replica, this.section, this.status, clash), ...rest] = this.#cards
      .slice(start, end)
      .sort((a, b) => b.clashes.size - a.clashes.size);
    for (const other of rest) {
      for (const each of other.clashes) card.clashes.add(each);
      other.clashes.clear();
      card.include(other, other.steps);
    }
    card.clashes.add(clash);
    card.include(clash, clash.own.concat(clash.others));
    this.#cards.splice(start, end - start, card);
    return card;
  }

  /** Returns the card that had the clash. Until it is dissolved, it keeps all its characters. */
  remove(clash: Clash): Card | undefined {
    return this.overlapping(clash).find((card) => card.clashes.delete(clash));
  }

  /** Takes a card out, and returns its clashes. Added again, they may make several cards. */
  dissolve(card: Card): Clash[] {
    const [index] = this.#indexesOf(card);
    if (this.#cards[index] === card) this.#cards.splice(index, 1);
    const clashes = [...card.clashes];
    card.clashes.clear();
    return clashes;
  }

  #indexesOf({ first, last }: Characters): [start: number, end: number] {
    const [all, replica] = [this.#cards, this.#replica];
    const start = firstWhere(all, (card) => !replica.precedes(card.last, first));
    let end = start;
    while (end < all.length && !replica.precedes(last, (all[end] as Card).first)) end++;
    return [start, end];
  }
}
