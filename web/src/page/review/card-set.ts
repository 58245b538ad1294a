import {
  type Author,
  firstWhere,
  type Id,
  type IdRange,
  type ReadonlyReplica,
  type Section,
  type SectionRange,
} from "../../laptop";
import { ClashGroup } from "./clash-group";
import type { Clash } from "./clashes";
import type { CardStatus } from "./review-annotations";
import { joined, StepSet } from "./steps";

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
  /** Those of its groups stay packed, since all cards together may have millions. */
  readonly #steps = new StepSet();
  readonly #groups = new Set<ClashGroup>();
  readonly #statusOf: (card: Card) => CardStatus;
  #status: CardStatus | undefined;

  constructor(
    replica: ReadonlyReplica,
    readonly section: Section,
    /** The status of each of its clashes. */
    readonly filedAs: CardStatus,
    { first, last }: Characters,
    statusOf: (card: Card) => CardStatus,
  ) {
    this.#statusOf = statusOf;
    this.#replica = replica;
    this.first = first;
    this.last = last;
  }

  /** It is below `filedAs` if its parts were checked separately. */
  get status(): CardStatus {
    this.#status ??= this.#statusOf(this);
    return this.#status;
  }

  /** Somebody has checked some steps. False if that cannot have changed its status. */
  onChecked(): boolean {
    if (this.#status === this.filedAs) return false;
    this.#status = undefined;
    return true;
  }

  get from(): number {
    return this.#replica.rangeOf(this.first, this.first)?.from ?? 0;
  }

  get to(): number {
    return this.#replica.rangeOf(this.last, this.last)?.to ?? 0;
  }

  /** The steps on both sides of its clashes, which a check lists. */
  get steps(): readonly IdRange[] {
    if (this.#groups.size === 0) return this.#steps.ranges;
    const packed = [...this.#groups].flatMap(({ own, others }) => [own, others]);
    return joined(this.#steps.ranges.concat(...packed));
  }

  /** Each author's first among `steps`, without unpacking the groups. */
  get firstSteps(): Map<Author, number> {
    const firsts = new Map<Author, number>();
    const lower = (author: Author, step: number) => {
      if (step < (firsts.get(author) ?? Infinity)) firsts.set(author, step);
    };
    for (const { author, from } of this.#steps.ranges) lower(author, from);
    for (const { members, met } of this.#groups) {
      members.forEach(lower);
      met.forEach(lower);
    }
    return firsts;
  }

  /** Its groups that have some of these characters. A card may be far longer than any of them. */
  groupsOn({ first, last }: Characters): ClashGroup[] {
    const replica = this.#replica;
    return [...this.#groups].filter(
      (group) =>
        this.clashes.has(group) &&
        !replica.precedes(group.last, first) &&
        !replica.precedes(last, group.first),
    );
  }

  add(clash: Clash): void {
    this.#status = undefined;
    this.clashes.add(clash);
    this.#widen(clash);
    if (clash instanceof ClashGroup) this.#groups.add(clash);
    else for (const range of clash.own.concat(clash.others)) this.#steps.add(range);
  }

  /** Leaves the other card with no clashes. */
  takeIn(other: Card): void {
    for (const clash of other.clashes) this.clashes.add(clash);
    other.clashes.clear();
    this.#status = undefined;
    this.#widen(other);
    for (const group of other.#groups) this.#groups.add(group);
    for (const range of other.#steps.ranges) this.#steps.add(range);
  }

  #widen({ first, last }: Characters): void {
    if (this.#replica.precedes(first, this.first)) this.first = first;
    if (this.#replica.precedes(this.last, last)) this.last = last;
  }
}

/** The cards that are filed under one status in one section, in the order of the text. A look-up is O(log² n). */
export class CardSet {
  readonly #replica: ReadonlyReplica;
  readonly #cards: Card[] = [];
  readonly #statusOf: (card: Card) => CardStatus;

  constructor(
    replica: ReadonlyReplica,
    readonly section: Section,
    readonly status: CardStatus,
    statusOf: (card: Card) => CardStatus,
  ) {
    this.#statusOf = statusOf;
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
    const [
      card = new Card(this.#replica, this.section, this.status, clash, this.#statusOf),
      ...rest
    ] = this.#cards.slice(start, end).sort((a, b) => b.clashes.size - a.clashes.size);
    for (const other of rest) card.takeIn(other);
    card.add(clash);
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
