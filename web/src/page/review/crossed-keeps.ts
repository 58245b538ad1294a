import type { Extension } from "@codemirror/state";
import type { Author, IdRange, Story, Version } from "../../laptop";
import { aroundEdit } from "../editor/story-binding";
import { typedAgain } from "../origins";
import type { Card } from "./card-set";
import type { Cards } from "./cards";
import type { ReviewAnnotations } from "./review-annotations";
import { StepSet } from "./steps";
import { type Wording, wordingsOf } from "./wordings";
import { writersIn } from "./writers";

const MOST_REMEMBERED = 10;

/** A Keep or a restore that this tab has made. */
interface Settlement extends IdRange {
  /** All that the tab had then. */
  readonly had: Version;
  readonly history: object;
}

/**
 * Keep and Restore type old words again. Two that are made at once therefore double those words, or each deletes what the
 * other kept. **The tab whose author sorts last then gives the passage its own wording once more**, so exactly one acts.
 *
 * It does so only if all that crossed it were Keeps, or had its very wording, and if nobody has changed the passage
 * since. The card stays open, and it is all that guards the words if that tab has been closed.
 */
export class CrossedKeeps {
  readonly #story: Story;
  readonly #cards: Cards;
  readonly #annotations: ReviewAnnotations;
  #made: Settlement[] = [];
  #stepsSeen = 0;
  readonly #judged = new WeakMap<Card, number>();

  constructor(story: Story, cards: Cards, annotations: ReviewAnnotations) {
    this.#story = story;
    this.#cards = cards;
    this.#annotations = annotations;
  }

  /** For each of the story's editors. */
  get extension(): Extension {
    return aroundEdit.of((edit) => {
      const before = edit.annotation(typedAgain) && this.#story.counts();
      return { before() {}, after: () => before && this.#remember(before) };
    });
  }

  /** A card that this tab is to mend, with the wording to give it. No card is given twice for the same clashes. */
  next(): { card: Card; wording: Wording } | undefined {
    const cards = this.#cards;
    this.#made = this.#made.filter(({ history }) => history === this.#story.replica.history);
    if (this.#made.length === 0 || !cards.isFinished || cards.steps === this.#stepsSeen)
      return undefined;
    for (const card of cards.all("unchecked")) {
      if (this.#judged.get(card) === card.clashes.size) continue;
      this.#judged.set(card, card.clashes.size);
      const wording = this.#wordingFor(card);
      if (wording) return { card, wording };
    }
    this.#stepsSeen = cards.steps;
    return undefined;
  }

  #remember(before: Version): void {
    const had = this.#story.counts();
    const { history } = this.#story.replica;
    for (const [author, to] of had) {
      const from = before.get(author) ?? 0;
      if (from < to)
        this.#made = [...this.#made, { author, from, to, had, history }].slice(-MOST_REMEMBERED);
    }
  }

  #wordingFor(card: Card): Wording | undefined {
    const { firstSteps } = card;
    if (!this.#made.some(({ author }) => firstSteps.has(author))) return undefined;
    const { steps } = card;
    const listed = StepSet.of(steps);
    const own = this.#made.findLast((it) => listed.overlaps(it));
    if (!own) return undefined;
    const crossing = steps.flatMap(({ author, from, to }) => {
      const first = Math.max(from, own.had.get(author) ?? 0);
      return first < to ? { author, from: first, to } : [];
    });
    const sortsFirst = (author: Author) => author.key < own.author.key;
    if (crossing.length === 0 || !crossing.every(({ author }) => sortsFirst(author)))
      return undefined;

    const { replica } = this.#story;
    const wordings = wordingsOf(replica, card, writersIn(this.#story));
    const keeps = StepSet.of(
      this.#annotations
        .keepsOn(steps)
        .flatMap(({ author, from }) => replica.history.transactionOf(author, from) ?? []),
    );
    const areAllKeeps = [own, ...crossing].every((range) => keeps.has(range));
    const mine = wordings.filter(({ users }) => users.includes(own.author.user));
    const wording =
      mine.length === 1 && (areAllKeeps || wordings.length === 1) ? mine[0] : undefined;
    return wording && wording.splices.length > 0 && wording.undoes.length === 0
      ? wording
      : undefined;
  }
}
