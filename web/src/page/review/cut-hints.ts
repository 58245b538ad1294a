import type {
  AttributedText,
  Author,
  Id,
  ReadonlyReplica,
  SectionRange,
  Step,
  Way,
} from "../../laptop";
import type { Card } from "./card-set";
import type { Clash } from "./clashes";
import type { Work } from "./fair-turns";
import { sentencesOf } from "./sentences";
import { groupBy, had, idOf, stepOf } from "./steps";
import { readBetween, stretchOf } from "./surroundings";

/** A hint reads no more stretches than this. */
const MAX_STRETCHES = 4_096;

type Characters = Pick<Clash, "first" | "last">;

interface Cut {
  readonly user: string;
  readonly sentences: readonly string[];
}

/**
 * Where else to draw a card whose words somebody has cut: on what now stands in the gap that they
 * left, and on exact copies that the same user has pasted. No promise rests on this, since nobody can
 * know where retyped words went. That is why a sign-off faces every card, wherever it is drawn.
 */
export class CutHints {
  readonly #replica: ReadonlyReplica;
  /** The characters that stand on each side of a gap, unless it reaches an end of the text. */
  readonly #gaps = new Map<Card, Partial<Record<Way, Id | "end">>>();
  readonly #cuts = new Map<Card, Cut[]>();
  readonly #copies = new Map<Card, Characters[]>();
  /** For each user who has a cut, where they have pasted each sentence. */
  readonly #pastes = new Map<string, Map<string, Characters[]>>();
  readonly #stepsRead = new Map<Author, number>();

  constructor(replica: ReadonlyReplica) {
    this.#replica = replica;
  }

  /** The copies of what was cut from a card, unless they have been deleted again. */
  copiesOf(card: Card): SectionRange[] {
    return (this.#copies.get(card) ?? [])
      .flatMap(({ first, last }) => this.#replica.rangeOf(first, last) ?? [])
      .filter(({ from, to }) => from < to);
  }

  /** A card's own range, widened to the gap that a cut has left there. */
  rangeOf(card: Card): SectionRange {
    const gap = this.#gaps.get(card);
    if (!gap) return card;
    const { section } = card;
    const beside = (edge: Id | "end" | undefined, side: "from" | "to", end: number) =>
      edge === "end" ? end : edge && this.#replica.rangeOf(edge, edge)?.[side];
    const from = beside(gap.previous, "to", 0) ?? card.from;
    const to = beside(gap.next, "from", this.#replica.lengthOf(section)) ?? card.to;
    return { section, from, to };
  }

  /** The cards that are drawn on more than their own range. */
  get cards(): Card[] {
    return [...this.#gaps.keys(), ...this.#copies.keys()].filter(({ clashes }) => clashes.size > 0);
  }

  /** Call this when a card's clashes have changed, or some of its text has been cut. */
  update(card: Card): void {
    this.#forget(card);
    if (card.clashes.size === 0 || card.status === "cleared") return;
    const firsts = [...card.firstSteps].map(([author, step]) =>
      stepOf(this.#replica, author, step),
    );
    // Whether every writer in the card had a step before they began.
    const isOlder = (step: Step) =>
      firsts.every((first) =>
        first.author === step.author ? step.step < first.step : had(this.#replica, first, step),
      );
    const { stretches } = readBetween(this.#replica, card, { isPast: isOlder }, MAX_STRETCHES);
    const cuts = cutsIn(stretches, isOlder);
    if (cuts.length > 0) this.#cuts.set(card, cuts);
    const previous = this.#edgeOfGap(card.first, "previous", isOlder);
    const next = this.#edgeOfGap(card.last, "next", isOlder);
    if (previous || next) this.#gaps.set(card, { previous, next });
  }

  /** Reads the new pastes of the users who have cut, and matches them with the cuts. */
  *findCopies(): Work {
    for (const card of [...this.#gaps.keys(), ...this.#cuts.keys()])
      if (card.clashes.size === 0) this.#forget(card);
    const users = new Set([...this.#cuts.values()].flat().map(({ user }) => user));
    for (const { author } of this.#replica.history.logs.all)
      if (users.has(author.user)) yield* this.#readPastes(author);
    for (const [card, cuts] of this.#cuts) {
      const isElsewhere = ({ first, last }: Characters) =>
        this.#replica.precedes(last, card.first) || this.#replica.precedes(card.last, first);
      const copies = cuts
        .flatMap(({ user, sentences }) =>
          sentences.flatMap((sentence) => this.#pastes.get(user)?.get(sentence) ?? []),
        )
        .filter(isElsewhere);
      if (copies.length > 0) this.#copies.set(card, [...new Set(copies)]);
      yield;
    }
  }

  #forget(card: Card): void {
    for (const known of [this.#gaps, this.#cuts, this.#copies]) known.delete(card);
  }

  /** If a card's end is deleted, the nearest older character beyond it that stands. */
  #edgeOfGap(end: Id, way: Way, isOlder: (step: Step) => boolean): Id | "end" | undefined {
    if (stretchOf(this.#replica, end).length > 0) return undefined;
    let edge: Id | "end" = "end";
    let count = 0;
    this.#replica.walk(end, way, { isPast: () => true }, ({ length, typed, typedLast }) => {
      if ((length > 0 && isOlder(typed)) || ++count === MAX_STRETCHES)
        edge = idOf(way === "next" ? typed : typedLast);
      return edge === "end";
    });
    return edge;
  }

  *#readPastes(author: Author): Work {
    const { history } = this.#replica;
    const log = history.logs.of(author);
    const [{ spans }, { characters, count }] = [history, log];
    const pastes = this.#pastes.get(author.user) ?? new Map<string, Characters[]>();
    this.#pastes.set(author.user, pastes);
    for (let read = this.#stepsRead.get(author) ?? 0; read < count; ) {
      const span = log.spanOf(read);
      const [start, end] = [spans.start(span), spans.end(span)];
      const paste = start === read && spans.isInsert(span) && history.transactionOf(author, start);
      read = end;
      this.#stepsRead.set(author, read);
      if (!paste) continue;
      const text = characters.text(start, Math.min(end, paste.to));
      let [step, offset] = [start, 0];
      for (const { from, to } of sentencesOf(text)) {
        const first = characters.stepAt(step, from - offset);
        const last = characters.stepAt(first, to - 1 - from);
        const same = pastes.get(text.slice(from, to)) ?? [];
        same.push({ first: { author, number: first }, last: { author, number: last } });
        pastes.set(text.slice(from, to), same);
        [step, offset] = [last + 1, to];
      }
      yield;
    }
  }
}

/** The words that each newer delete took. A figure or a letter alone could be a copy of anything. */
function cutsIn(stretches: readonly AttributedText[], isOlder: (step: Step) => boolean): Cut[] {
  const deletes = stretches.flatMap((stretch) =>
    stretch.deleted.filter((deed) => !isOlder(deed)).map((deed) => ({ deed, stretch })),
  );
  return [...groupBy(deletes, ({ deed }) => deed.leadingBurst).values()].flatMap((same) => {
    const text = same.map(({ stretch }) => stretch.text).join("");
    const all = sentencesOf(text).map(({ from, to }) => text.slice(from, to));
    const sentences = [...new Set(all)].filter((sentence) => /\p{L}.*\p{L}/u.test(sentence));
    return sentences.length > 0 ? { user: same[0]?.deed.author.user ?? "", sentences } : [];
  });
}
