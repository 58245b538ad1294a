import { deepStrictEqual } from "node:assert";
import type { UnseenReason } from "../../../src/laptop/review-codec";
import type { Card } from "../../../src/page/review/card-set";
import { Cards } from "../../../src/page/review/cards";
import type { Pacing } from "../../../src/page/review/clash-search";
import {
  CARD_STATUSES,
  type CardStatus,
  claimUnseen,
  ReviewAnnotations,
} from "../../../src/page/review/review-annotations";
import { type Wording, wordingsOf } from "../../../src/page/review/wordings";
import { Author, type Edit, Replica, type SectionChange } from "../../../src/text";
import { lacking } from "../../text/support/random-writers";

/** One person's replica of a story, with the cards that their page would show. */
export class Reviewer {
  readonly replica: Replica;
  readonly author: Author;
  readonly annotations: ReviewAnnotations;
  readonly review: Cards;
  seconds = 1_000;
  /** For a Java laptop, the latest step that it has named of each author. */
  readonly #named: Map<Author, number> | undefined;

  /** @param reach 0 gives the stamps of a Java laptop */
  constructor(user: string, reach = 400, nonce = "0000000000000001", pacing?: Pacing) {
    const replica = new Replica(reach);
    const privileged = Author.of(user, "00000000000000ff");
    this.replica = replica;
    this.#named = reach === 0 ? new Map() : undefined;
    this.author = Author.of(user, nonce);
    this.annotations = new ReviewAnnotations({
      get annotations() {
        return replica.history.annotations;
      },
      annotate: (body, isPrivileged) =>
        void replica.annotate(isPrivileged ? privileged : this.author, isPrivileged, body),
      count: (author) => replica.history.count(author),
    });
    this.review = new Cards(replica, this.annotations, pacing);
  }

  get text(): string {
    return this.replica.text();
  }

  splice(at: number, deleted: number, inserted: string): Edit[] {
    const edits: Edit[] = [];
    if (this.#hasUnnamedWords()) this.replica.endBurst();
    const { replica, author, seconds } = this;
    const make = () => {
      if (deleted > 0) edits.push(...replica.delete(author, at, at + deleted, seconds));
      if (inserted !== "") edits.push(replica.insert(author, at, inserted, seconds));
    };
    if (deleted > 0 && inserted !== "") replica.transact(author, seconds, make);
    else make();
    for (const { author, number } of edits.flatMap(({ stamp }) => stamp?.saw ?? []))
      this.#named?.set(author, number);
    return edits;
  }

  /** Stands in for Java's `UnnamedWords`, in a short text with a second between edits. */
  #hasUnnamedWords(): boolean {
    const named = this.#named;
    if (!named) return false;
    return this.replica
      .stretches(0, this.replica.length)
      .some(
        ({ typedLast: { author, step } }) =>
          author !== this.author && step > (named.get(author) ?? -1),
      );
  }

  /** Makes edits, each written as the text before it and then [what goes|what comes]. */
  rewrite(...edits: string[]): this {
    for (const edit of edits) {
      const [, before = "", old = "", wanted = ""] = /^(.*)\[(.*)\|(.*)\]$/s.exec(edit) ?? [];
      const at = this.text.indexOf(before + old);
      if (at < 0) throw new Error(`${edit} is not in ${this.text}`);
      this.seconds++;
      this.splice(at + before.length, old.length, wanted);
    }
    return this;
  }

  receive(...others: Reviewer[]): this {
    for (const { replica } of others) {
      const changes: SectionChange[] = [];
      for (const edit of lacking(this.replica, replica)) this.replica.apply(edit, changes);
    }
    return this;
  }

  /** Says that the next `steps` are made unaware of all that `others` have done so far. */
  claim(others: readonly Reviewer[], steps: number, reason: UnseenReason = "too-soon"): this {
    const { replica } = this;
    const all = others.map(({ author }) => ({
      author,
      from: 0,
      to: replica.history.count(author),
    }));
    const annotate = (body: string) => void replica.annotate(this.author, false, body);
    claimUnseen({ annotate }, all, steps, reason);
    return this;
  }

  cards(status: CardStatus = "unchecked"): Card[] {
    while (!this.review.isFinished) this.review.step();
    return this.review.all(status);
  }

  /** The text of each card. */
  flagged(status: CardStatus = "unchecked"): string[] {
    return this.cards(status).map(({ from, to }) => this.replica.text(from, to).trim());
  }

  /** All the text that is underlined, which includes the hints. */
  underlined(): string[] {
    this.cards();
    return this.review
      .drawnIn({ section: "body", from: 0, to: this.replica.length }, "unchecked")
      .map(([, range]) => range)
      .sort((a, b) => a.from - b.from)
      .flatMap(({ from, to }) => this.replica.text(from, to).trim() || []);
  }

  /** Every card, with all that another replica must agree on. */
  summary(): string[] {
    return CARD_STATUSES.flatMap((status) => this.cards(status)).map(spelled);
  }

  check(asEditor: boolean, cards = this.cards().concat(this.cards("checked"))): this {
    this.annotations.check(
      cards.flatMap(({ steps }) => this.annotations.withRivals(steps)),
      asEditor,
    );
    return this;
  }

  /** Gives the first open card one of its wordings, and checks that, as its button does. */
  keep(user: string, asEditor: boolean): this {
    const [card] = this.cards().concat(this.cards("checked"));
    const { splices = [] } = this.wordings(card).find(({ users }) => users.includes(user)) ?? {};
    this.seconds++;
    for (const { from, to, insert } of splices.toReversed()) this.splice(from, to - from, insert);
    this.annotations.check(this.annotations.keep(card?.steps ?? []), asEditor);
    return this;
  }

  wordings(card = this.cards()[0]): Wording[] {
    return card ? wordingsOf(this.replica, card) : [];
  }

  /** The text that keeping a wording would leave. */
  textWith({ splices }: Wording): string {
    return splices.reduceRight(
      (text, { from, to, insert }) => text.slice(0, from) + insert + text.slice(to),
      this.text,
    );
  }
}

export function spelled(card: Pick<Card, "status" | "from" | "to" | "steps">): string {
  const steps = card.steps.map(({ author, from, to }) => `${author.user} ${from}-${to}`);
  return `${card.status} ${card.from}-${card.to}: ${steps.sort().join(", ")}`;
}

/** Somebody who opens the story once all have everything. All must then have the same cards. */
export function merged(...people: Reviewer[]): Reviewer {
  const late = new Reviewer("late").receive(...people);
  for (const person of people) {
    person.cards();
    deepStrictEqual(person.receive(late).summary(), late.summary());
  }
  return late;
}
