import type { Author, Id, IdRange, ReadonlyReplica, Section } from "../../laptop";
import { type Card, CardSet } from "./card-set";
import { ClashGroup, PackedSteps } from "./clash-group";
import type { Clash, Verdict } from "./clashes";
import { CutHints } from "./cut-hints";
import type { Work } from "./fair-turns";
import {
  CARD_STATUSES,
  type CardStatus,
  type Checker,
  type ReviewAnnotations,
  statusBy,
} from "./review-annotations";
import { statusOfWhole } from "./separate-checks";
import { joined, StepSet } from "./steps";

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
  readonly #groups = new Map<ClashGroup, CardSet>();
  /** Groups in which some clash may have changed. They stay in their cards until they have been judged again. */
  readonly #spoiled = new Set<ClashGroup>();
  /** Steps that have been checked since their clashes were filed. */
  #checked = new StepSet();
  /** Cards that have lost a clash, and so may have to shrink or come apart. */
  readonly #thinned = new Set<Card>();
  readonly #changed = new Set<Card>();

  constructor(replica: ReadonlyReplica, annotations: ReviewAnnotations) {
    this.#replica = replica;
    this.#annotations = annotations;
    this.hints = new CutHints(replica);
    this.sets = SECTIONS_IN_ORDER.flatMap((section) =>
      CARD_STATUSES.map(
        (status) =>
          new CardSet(replica, section, status, (card) =>
            statusOfWhole(replica, annotations, card),
          ),
      ),
    );
  }

  /** Those that have a status, in the order of the text. `among` picks from each set that may have some. */
  cardsOf(
    section: Section,
    status: CardStatus,
    among = (set: CardSet): readonly Card[] => set.cards,
  ): Card[] {
    const [own = [], ...reopened] = CARD_STATUSES.slice(CARD_STATUSES.indexOf(status)).map(
      (filedAs) => among(this.setOf(section, filedAs)).filter((card) => card.status === status),
    );
    if (reopened.every(({ length }) => length === 0)) return own;
    const isBefore = (a: Card, b: Card) => Number(this.#replica.precedes(a.first, b.first));
    return own.concat(...reopened).sort((a, b) => isBefore(b, a) - isBefore(a, b));
  }

  setOf(section: Section | undefined, status: CardStatus): CardSet {
    return this.sets.find((set) => set.section === section && set.status === status) as CardSet;
  }

  /** The cards of any status that have some of these characters. */
  overlapping(characters: Pick<Clash, "first" | "last">): Card[] {
    return this.sets.flatMap((set) => (set.cards.length > 0 ? set.overlapping(characters) : []));
  }

  groupsOn(characters: Pick<Clash, "first" | "last">): ClashGroup[] {
    if (this.#groups.size === 0) return [];
    return this.overlapping(characters).flatMap((card) => card.groupsOn(characters));
  }

  get clashes(): Clash[] {
    const single = [...this.#filed.values()].flatMap((filed) => [...filed.values()]);
    return single.map(({ clash }) => clash).concat([...this.#groups.keys()]);
  }

  get spoiled(): ReadonlySet<ClashGroup> {
    return this.#spoiled;
  }

  add(group: ClashGroup): void {
    const set = this.setOf(this.#replica.rangeOf(group.first, group.first)?.section, group.status);
    this.#groups.set(group, set);
    this.#changed.add(set.add(group));
  }

  /** Takes out a clash or a group, unless that has been done. */
  drop(clash: Clash): void {
    if (clash instanceof ClashGroup) {
      const card = this.#groups.get(clash)?.remove(clash);
      if (card) this.#thinned.add(card);
      this.#groups.delete(clash);
      this.#spoiled.delete(clash);
    } else if (this.#filed.get(clash.edit.author)?.get(clash.step)?.clash === clash) {
      this.file(clash.edit.author, clash.step, undefined);
    }
  }

  spoil(group: ClashGroup): void {
    if (this.#groups.has(group)) this.#spoiled.add(group);
  }

  /** Spoils the groups that speak for any of these steps, which are on this character's stretch. */
  spoilGroupsOf(steps: IdRange, character: Id): void {
    const set = StepSet.of([steps]);
    for (const group of this.groupsOn({ first: character, last: character }))
      if (group.members.overlap(set)) this.spoil(group);
  }

  /**
   * Files a run's verdicts, and returns the groups that it has made of them. A thousand people may have deleted the same
   * passage, so the keys that met only crowded characters are not kept one by one.
   */
  fileAll(author: Author, verdicts: readonly Verdict[]): ClashGroup[] {
    const replica = this.#replica;
    const crowds: { first: Id; last: Id; own: IdRange[]; checkers: Checker[] }[] = [];
    for (const { own, clash } of verdicts) {
      const isInCrowd =
        verdicts.length > 1 &&
        clash?.reason === "concurrent" &&
        clash.others.length + clash.claimed.length === 0;
      this.file(author, (own[0] as IdRange).from, isInCrowd ? undefined : clash);
      if (!isInCrowd) continue;
      const { first, last } = clash;
      const [crowd, checkers] = [crowds.at(-1), this.#annotations.checkersOf(own)];
      const isAlike =
        crowd?.checkers.length === checkers.length &&
        crowd.checkers.every((it) => checkers.includes(it));
      if (isAlike && !replica.precedes(crowd.last, first)) {
        crowd.own.push(...own);
        if (replica.precedes(first, crowd.first)) crowd.first = first;
        if (replica.precedes(crowd.last, last)) crowd.last = last;
      } else crowds.push({ first, last, own: [...own], checkers });
    }
    const packed = (ranges: IdRange[]) =>
      new PackedSteps(
        [author],
        Int32Array.from(joined(ranges).flatMap(({ from, to }) => [0, from, to])),
      );
    return crowds.map(({ first, last, own, checkers }) => {
      const group = new ClashGroup(statusBy(checkers), first, last, packed(own), packed([]));
      this.add(group);
      return group;
    });
  }

  /** Replaces what was known, outside groups, of the part of an edit that begins with this step. */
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

  onChecked(steps: StepSet): void {
    for (const range of steps.ranges) this.#checked.add(range);
  }

  /** Somebody has cut some of a card's text. */
  onCut(card: Card): void {
    this.#changed.add(card);
  }

  /** Gives clashes the statuses that new checks call for. It spoils a group whose clashes may now differ in that. */
  *applyChecks(): Work {
    const checked = this.#checked;
    if (checked.isEmpty) return;
    for (const { cards, status } of this.sets)
      for (const card of status === "unchecked" ? [] : cards)
        if (card.onChecked()) this.#changed.add(card);
    for (const author of new Set(checked.ranges.map(({ author }) => author))) {
      for (const { clash, set } of this.#filed.get(author)?.values() ?? []) {
        if (this.#statusOf(clash) !== set.status) this.file(author, clash.step, clash);
        yield;
      }
    }
    for (const group of [...this.#groups.keys()]) {
      yield;
      const { members, met } = group;
      if (!this.#groups.has(group) || !(members.overlap(checked) || met.overlap(checked))) continue;
      if (this.#spoiled.has(group) || this.#statusOf(group) !== "cleared") this.spoil(group);
      else if (group.status !== "cleared") this.#refile(group, "cleared");
    }
    this.#checked = new StepSet();
  }

  /** Brings the cards and their hints up to date with all that has been filed. */
  *settle(): Work {
    for (const thinned of drain(this.#thinned)) {
      const set = this.setOf(thinned.section, thinned.filedAs);
      // Another card may have taken it in since. There is no pause here, or a card would blink.
      for (const card of set.overlapping(thinned))
        for (const clash of set.dissolve(card)) this.#changed.add(set.add(clash));
      yield;
    }
    for (const card of drain(this.#changed)) yield this.hints.update(card);
    yield* this.hints.findCopies();
  }

  /** Whoever has checked all of a group's steps has checked each of its clashes. */
  #refile(group: ClashGroup, status: CardStatus): void {
    this.drop(group);
    group.status = status;
    this.add(group);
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
    if (replica.precedes(narrow.first, wide.first) || replica.precedes(wide.last, narrow.last))
      return false;
    const listed = StepSet.of(wide.own.concat(wide.others));
    return narrow.own.concat(narrow.others).every((range) => listed.has(range));
  }
}

/** Each stays in the set until it has been dealt with, so work that is dropped halfway loses none. */
function* drain<T>(set: Set<T>): Generator<T> {
  for (const each of set) {
    yield each;
    set.delete(each);
  }
}
