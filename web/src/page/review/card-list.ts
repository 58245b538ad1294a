import type { EditorView } from "@codemirror/view";
import type { IdRange, Section, SectionRange, Span, Story } from "../../laptop";
import { alreadyChosen } from "../editor/exact-deletes";
import { button, element } from "../element";
import { formattedAs } from "../formatting/edit-plan";
import { typedAgain } from "../origins";
import type { RecentArrivals } from "../recent-arrivals";
import type { Member } from "../story/member";
import type { Card } from "./card-set";
import { describeCard, showWordings } from "./card-view";
import type { Cards } from "./cards";
import { shiftsCells } from "./kept-rows";
import { READING_MILLIS } from "./reading-delay";
import { type CardStatus, mayCheck, type ReviewAnnotations } from "./review-annotations";
import { type Drawing, Stepper } from "./stepper";
import { RESOLVE } from "./unseen-edits";
import { stylesOfLetters, stylesRestoredBy } from "./wording-styles";
import { type Wording, wordingsOf } from "./wordings";
import { writersIn } from "./writers";

const HEADINGS: Record<CardStatus, { title: string; noun: string; remark: string }> = {
  unchecked: {
    title: "Cards to check",
    noun: "card",
    remark: "Nobody has read how these changes came out. Your check counts for everybody.",
  },
  checked: {
    title: "Waiting for an editor",
    noun: "card that waits",
    remark: "These have been checked. A sign-off warns of them until an editor has checked them.",
  },
  cleared: {
    title: "Checked by an editor",
    noun: "closed card",
    remark: "A card opens again if a change arrives that the editor had not seen.",
  },
};

const CHECKED_APART = "These changes were checked separately, so they need a check together.";
const KEPT_UNCHECKED =
  "Somebody has kept another wording, so no earlier check counts. Read it as it is now.";

export interface CardListOptions {
  member: Member;
  story: Story;
  annotations: ReviewAnnotations;
  recent: RecentArrivals;
  cards: Cards;
  views: ReadonlyMap<Section, EditorView>;
  /** Brings the cards up to date. */
  finish(): void;
  onStep(place: SectionRange): void;
  onChecked(): void;
}

/** The section of the review pane that lists the cards of one status, with their actions. */
export class CardList {
  readonly stepper: Stepper<Card>;
  readonly #status: CardStatus;
  readonly #options: CardListOptions;
  /** What the card shows. A check covers that, and not what has arrived since it was drawn. */
  #shown: { steps: readonly IdRange[]; summary: string; styles: Span[][] } | undefined;

  constructor(status: CardStatus, options: CardListOptions) {
    const { title, noun, remark } = HEADINGS[status];
    this.#status = status;
    this.#options = options;
    const whenEmpty = () =>
      options.cards.isFinished
        ? "Nothing to check. A card opens here when two people change a sentence at once."
        : "Looking…";
    this.stepper = new Stepper<Card>({
      title,
      noun,
      places: () => options.cards.all(status),
      remark: () => (this.stepper.size > 0 ? remark : status === "unchecked" ? whenEmpty() : ""),
      draw: (card) => this.#draw(card),
      onStep: options.onStep,
    });
  }

  #draw(card: Card): Drawing {
    const { member, story, annotations, cards } = this.#options;
    const wordings = wordingsOf(story.replica, card, writersIn(story));
    const summary = this.#summaryOf(card, wordings);
    const styles =
      this.#shown?.summary === summary
        ? this.#shown.styles
        : wordings.map(({ letters }) =>
            card.section === "body" ? stylesOfLetters(story, letters) : [],
          );
    const steps = annotations.withRivals(card.steps);
    this.#shown = { steps, summary, styles };
    const [clash] = card.clashes;
    const isReopened = card.status !== card.filedAs;
    const checkers =
      clash && !isReopened ? annotations.checkersOf(clash.own.concat(clash.others)) : [];
    const passage = describeCard(story.section(card.section), card, checkers);
    if (this.#status === "unchecked" && steps.length > card.steps.length)
      passage.push(element("p", { class: "remark why" }, KEPT_UNCHECKED));
    if (isReopened) passage.push(element("p", { class: "remark why" }, CHECKED_APART));
    const copies =
      cards.hints.copiesOf(card).length > 0 &&
      element(
        "div",
        { class: "wording" },
        element(
          "p",
          { class: "remark" },
          "Words that were cut here were also pasted elsewhere. A change may be missing there.",
        ),
        button({ class: "button" }, () => this.#showNextCopy(), "Show the copy"),
      );
    if (!mayCheck(member, this.#status))
      return { passage, actions: [...showWordings(wordings, styles, undefined), copies] };
    const buttons = element(
      "div",
      { class: "card-actions" },
      button({ class: "button primary" }, () => this.#check(this.#shown?.steps ?? []), "Checked"),
      button({ class: "button" }, () => this.#edit(), "Edit"),
      this.stepper.size > 1 && button({ class: "tool" }, () => this.#checkAll(), "Check all"),
    );
    return {
      passage,
      toRead: this.#shown.summary,
      actions: [
        ...showWordings(
          wordings,
          styles,
          (words) => this.#keep(words),
          (wording) => this.#shiftsCells(card, wording),
        ),
        copies,
        buttons,
      ],
    };
  }

  #shiftsCells({ section }: Card, wording: Wording): boolean {
    const { story, views } = this.#options;
    const { doc } = (views.get(section) as EditorView).state;
    return section === "body" && shiftsCells(story, doc, wording);
  }

  /** Differs between two cards, and whenever anybody changes one or the words that Keep would replace. */
  #summaryOf(card: Card, wordings: readonly Wording[]): string {
    const text = this.#options.story.section(card.section);
    return JSON.stringify([
      card.steps.map(({ author, from, to }) => `${author.key} ${from} ${to}`).sort(),
      wordings.map(({ splices }) => splices.map((it) => [text.slice(it.from, it.to), it.insert])),
    ]);
  }

  #check(steps: readonly IdRange[]): void {
    const { annotations, member, onChecked } = this.#options;
    annotations.check(steps, member.isEditor);
    onChecked();
  }

  /** Leaves the cards that have only just come, since the user cannot have meant those. */
  #checkAll(): void {
    const { annotations, cards, recent } = this.#options;
    const since = performance.now() - READING_MILLIS;
    const isOld = ({ author, to }: IdRange) => to <= recent.firstAfter(author, since);
    const all = cards.all(this.#status).map(({ steps }) => annotations.withRivals(steps));
    this.#check(all.filter((steps) => steps.every(isOld)).flat());
  }

  #edit(): void {
    const section = this.stepper.place?.section;
    this.stepper.step(0);
    if (section) this.#options.views.get(section)?.focus();
  }

  #showNextCopy(): void {
    const { cards, views, onStep } = this.#options;
    const copies = this.stepper.place ? cards.hints.copiesOf(this.stepper.place) : [];
    const shown = copies.findIndex(
      (it) => views.get(it.section)?.state.selection.main.to === it.to,
    );
    const copy = copies[(shown + 1) % copies.length];
    if (copy) onStep(copy);
  }

  /**
   * Gives the selected card this wording, unless it has changed meanwhile. That also checks it, but not
   * while a copy of its words stands elsewhere, which this does nothing to mend.
   */
  #keep(words: string): void {
    const { story, cards, finish } = this.#options;
    finish();
    const card = this.stepper.place;
    const wordings = card ? wordingsOf(story.replica, card, writersIn(story)) : [];
    const wording = wordings.find(({ text }) => text === words);
    if (card && wording && this.#summaryOf(card, wordings) === this.#shown?.summary) {
      const steps = this.give(card, wording);
      if (steps.length > 0 && cards.hints.copiesOf(card).length === 0) this.#check(steps);
    }
    this.stepper.refresh();
  }

  /** Makes a card read so. Returns what a check of that must list, which is nothing if it was refused. */
  give(card: Card, wording: Wording): readonly IdRange[] {
    if (this.#shiftsCells(card, wording)) return [];
    const { story, views } = this.#options;
    const view = views.get(card.section) as EditorView;
    const { doc } = view.state;
    const spans = card.section === "body" ? stylesRestoredBy(story, wording.splices) : [];
    const annotations = [
      alreadyChosen.of(true),
      formattedAs.of({ spans }),
      typedAgain.of(wording.splices.flatMap(({ letters }) => letters)),
    ];
    let steps: readonly IdRange[] = [];
    story.transact(() => {
      view.dispatch({ changes: wording.splices, userEvent: RESOLVE, annotations });
      if (view.state.doc !== doc) steps = this.#options.annotations.keep(card.steps);
    });
    return steps;
  }
}
