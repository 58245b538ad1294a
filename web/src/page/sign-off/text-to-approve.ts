import { Decoration, EditorView } from "@codemirror/view";
import { htmlOf, type Story } from "../../laptop";
import { ReadOnlyView } from "../editor/read-only-view";
import { button, element, fill } from "../element";
import { readEmbargo } from "../embargo";
import { count } from "../format";
import type { Card } from "../review/card-set";
import type { Review } from "../review/review";
import { CardWarning } from "./card-warning";
import { ChangesSinceSent } from "./changes-since-sent";
import type { Range } from "./excerpt";
import { fieldList } from "./field-list";
import {
  flashAgain,
  headlineChange,
  headlineLeftBehind,
  latestWordsOf,
  urgencyChange,
} from "./field-warnings";
import { cutRow, raisedFigures, styledExcerpt } from "./formatting-to-approve";
import { invisibleBadges } from "./invisible-badges";
import { findInvisible } from "./invisible-characters";
import { leftOutWarning } from "./moved-words";
import { repeatWarning, uncomparedWarning } from "./repeat-warnings";
import { areSameFields, sentFieldsOf } from "./sent-fields";
import { SentWords } from "./sent-words";
import type { ItemHistory, SignOffHistory } from "./sign-off-history";
import type { SignOff, Words } from "./sign-offs";
import { keptTitle, takeHeadline } from "./take-headline";
import { isFrom } from "./takes";
import { type Choice, textChoices } from "./text-choices";
import { codePoints, VersionedText } from "./versioned-text";
import { confirmation, warning } from "./warning";
import type { Difference } from "./word-diff";

/** What the editor has put into a dialog, with which it is opened anew. */
export interface Entered {
  /** The label of the words that are chosen. */
  chosen?: string | undefined;
  title?: string | undefined;
  reason?: string | undefined;
  /** The urgency that a button of the dialog gave the story. */
  urgency?: string | undefined;
}

export interface TextToApproveOptions {
  story: Story;
  review: Review;
  history: SignOffHistory;
  selection: Range;
  /** The words that these will replace. */
  earlier: SignOff | undefined;
  isUpdate: boolean;
  wantsTake: boolean;
  entered: Entered;
  /** As `fetchSentTexts` gives them. */
  sentTexts: ReadonlyMap<string, string>;
  /** Whether the story has all that was saved before the editor asked. */
  isUpToDate: boolean;
  onReview(card: Card | undefined): void;
  /** Takes the invisible characters out of the fields and out of this part of the story. */
  onRemoveInvisible(range: Range): void;
  onUrgency(urgency: string): void;
}

const ADDED = Decoration.mark({ tagName: "ins", class: "added" });

/**
 * The part of the sign-off dialog that shows the words. They are a snapshot from when it opened,
 * whatever others type, so that what is approved is what was read.
 */
export class TextToApprove {
  readonly elements: HTMLElement[];
  /** Why these words cannot be sent, whatever is confirmed. */
  readonly obstacle: string | undefined;
  /** Whether the replica was behind when the snapshot was taken, and has since received changes. */
  missedChanges = false;
  /** Whether the dialog says that the story has changed since the snapshot. */
  hasChanged = false;
  readonly #options: TextToApproveOptions;
  readonly #versionedText: VersionedText;
  readonly #readOnlyView = new ReadOnlyView("Words to sign off");
  readonly #warnings = element("div", { class: "warnings" });
  readonly #changes: ChangesSinceSent | undefined;
  readonly #stopListening: (() => void)[];
  /** The story's items, as of the snapshot. */
  readonly #items: readonly ItemHistory[];
  readonly #sent: SentWords;
  /** The two warnings that depend on the title. */
  readonly #repeats = element("div", { class: "warnings" });
  readonly #newHeadline = element("div", { class: "warnings" });
  readonly #headline: HTMLInputElement;
  readonly #headlineLabel: HTMLElement;
  #fieldList: HTMLElement = element("dl");
  #earlierText: string | undefined;
  #typedTitle: string | undefined;
  #choice: Choice | undefined;
  #rangeNow: (() => Range) | undefined;
  #cardWarning: CardWarning | undefined;

  constructor(options: TextToApproveOptions) {
    const { story, history, earlier } = options;
    this.#options = options;
    options.review.finish();
    this.#versionedText = new VersionedText(story);
    const { text, fields } = this.#versionedText;
    this.#items = history.items ?? [];
    this.#sent = new SentWords(story, text, this.#items, options.sentTexts);
    // An archived story's title may have the very name for which it was archived.
    const kept =
      earlier && isFrom(story, earlier.excerpt) ? keptTitle(earlier, fields.headline ?? "") : "";
    this.#typedTitle = options.entered.title;
    [this.#headline, this.#headlineLabel] = takeHeadline(this.#typedTitle ?? kept, () => {
      this.#typedTitle = this.#headline.value;
      this.#showWords();
    });
    const { choices, first, hint } = textChoices(story, this.#versionedText, options, this.#sent);
    this.obstacle = obstacleTo(this.#versionedText, choices, options.wantsTake);
    this.#changes = earlier && this.#compareWith(earlier);

    const stale = element(
      "p",
      { class: "remark", role: "status", hidden: "" },
      "The story has changed since you opened this. Only what is shown here will go out.",
    );
    // Listeners may hear of the last changes of a catch-up just after it has ended.
    let wasLive = options.isUpToDate;
    const onStatus = () =>
      setTimeout(() => {
        wasLive ||= story.live;
      });
    const onChange = () => {
      stale.hidden = false;
      this.hasChanged = true;
      this.missedChanges ||= !wasLive;
    };
    this.#stopListening = [
      story.onChange(onChange),
      story.onFields(onChange),
      story.onStatus(onStatus),
      options.review.onRefresh(() => {
        this.#cardWarning?.refresh();
        this.#showCards();
      }),
    ];
    const chosen = choices.find(({ label }) => label === options.entered.chosen) ?? first;
    this.elements = [
      element(
        "div",
        { class: "choices", role: "radiogroup", "aria-label": "Which words" },
        ...choices.map((choice) => this.#option(choice, choice === chosen)),
        hint !== undefined && element("span", { class: "remark" }, hint),
      ),
      this.#headlineLabel,
      element(
        "div",
        { class: "approval" },
        element("div", { class: "to-check" }, this.#warnings, this.#changes?.element),
        element("div", { class: "to-send" }, this.#fieldList, this.#readOnlyView.element),
      ),
      stale,
    ];
    this.#showWords();
  }

  get versionedText(): VersionedText {
    return this.#versionedText;
  }

  /** The fields as they are shown. */
  get fields(): Record<string, string> {
    const own = this.ownHeadline;
    return { ...this.#versionedText.fields, ...(own && { headline: own }) };
  }

  /** Undefined unless the words are a take, and empty if that has the story's headline. */
  get ownHeadline(): string | undefined {
    return this.#choice?.isTake ? this.#headline.value.trim().toWellFormed() : undefined;
  }

  get entered(): Entered {
    return { ...this.#options.entered, chosen: this.#choice?.label, title: this.#typedTitle };
  }

  /** The embargo field as it is shown. */
  get embargo(): string {
    return this.#versionedText.fields.embargo ?? "";
  }

  /** Whether these words are all of the story as it reads now, with its fields. */
  get isWholeStory(): boolean {
    const { story } = this.#options;
    const { fields } = this.#versionedText;
    return (
      !!this.#choice &&
      this.#textOf(this.#choice) === story.text() &&
      areSameFields(sentFieldsOf(story), fields) &&
      htmlOf(this.#versionedText) === htmlOf(story.formatted())
    );
  }

  /** Whether the editor has faced every card that is open now. If not, the dialog shows them. */
  hasFacedCards(): boolean {
    const isConfirmed = this.#cardWarning?.isConfirmed() ?? false;
    this.#showCards();
    return isConfirmed;
  }

  /** Of the other items that have been sent or changed since the snapshot, one that has some of these words. */
  newlyRepeated(items: readonly ItemHistory[]): ItemHistory | undefined {
    const { story, sentTexts } = this.#options;
    const shown = new Set(this.#items.map(({ latest }) => latest));
    const news = this.#others(items).filter(({ latest }) => !shown.has(latest));
    if (news.length === 0 || !this.#rangeNow) return undefined;
    const sent = new SentWords(story, story.text(), news, sentTexts);
    return sent.repeatedIn(this.#rangeNow(), this.fields.headline ?? "")[0] ?? sent.uncompared[0];
  }

  get areWordsReviewed(): boolean {
    return this.#cardWarning?.areWordsReviewed ?? false;
  }

  words(): Promise<Words> {
    if (!this.#choice) throw new Error("the form lets nothing be sent before a choice");
    return this.#versionedText.words(this.#choice.from, this.#choice.to);
  }

  close(): void {
    for (const stop of this.#stopListening) stop();
    this.#stopListening.length = 0;
    this.#readOnlyView.view.destroy();
  }

  #compareWith(earlier: SignOff): ChangesSinceSent {
    const changes = new ChangesSinceSent(earlier, (at) =>
      this.#readOnlyView.view.dispatch({ effects: EditorView.scrollIntoView(at, { y: "center" }) }),
    );
    changes.say(`Comparing with version ${earlier.revision}…`);
    this.#options.history.signOffs.text(earlier.id).then(
      (text) => {
        this.#earlierText = text;
        if (this.#stopListening.length > 0) this.#showWords();
      },
      () => changes.say(`Version ${earlier.revision} could not be fetched to compare with.`),
    );
    return changes;
  }

  #option(choice: Choice, isChosen: boolean): HTMLElement {
    // Others' typing will move these positions, so all that needs them is looked up now.
    const { story, review, onReview } = this.#options;
    const [start, end] = [story.caretAt(choice.from), story.caretAt(choice.to)];
    const rangeNow = () => ({ from: story.positionOf(start) ?? 0, to: story.positionOf(end) ?? 0 });
    const cardWarning = new CardWarning(review, rangeNow, onReview);
    const radio = element("input", { type: "radio", name: "words", required: "" });
    const choose = () => {
      this.#choice = choice;
      this.#rangeNow = rangeNow;
      fill(this.#repeats);
      fill(
        this.#warnings,
        this.#widening(choice),
        leftOutWarning(this.#versionedText.text, choice.leftOut),
        this.#repeats,
        choice.to > choice.from && uncomparedWarning(this.#others(this.#sent.uncompared)),
        this.#newHeadline,
        this.#urgency(choice),
        raisedFigures(this.#versionedText, choice),
        cutRow(this.#versionedText, choice),
        this.#invisibleCharacters(choice, rangeNow),
      );
      this.#cardWarning = cardWarning;
      cardWarning.refresh();
      this.#showCards();
    };
    radio.checked = isChosen;
    if (isChosen) choose();
    radio.addEventListener("change", () => {
      choose();
      this.#showWords();
    });
    const size = count(codePoints(this.#textOf(choice)), "character");
    return element(
      "label",
      {},
      radio,
      choice.label,
      choice.to > choice.from && element("span", { class: "when" }, size),
    );
  }

  #showWords(): void {
    this.#headlineLabel.hidden = this.#headline.disabled = !this.#choice?.isTake;
    this.#warnOfHeadline();
    const fields = fieldList(this.fields, this.#options.history.nowMillis);
    this.#fieldList.replaceWith(fields);
    this.#fieldList = fields;
    const text = this.#choice ? this.#textOf(this.#choice) : "";
    const changed: Difference[] =
      this.#choice && this.#earlierText !== undefined
        ? (this.#changes?.show(this.#earlierText, text, this.fields) ?? [])
        : [];
    if (!this.#choice) this.#changes?.say("");
    else if (text === this.#earlierText && isSecureContext)
      void this.#compareFormatting(this.#choice);
    const added = changed
      .filter(({ from, to }) => to > from)
      .map(({ from, to }) => ADDED.range(from, to));
    this.#readOnlyView.show(
      text,
      styledExcerpt(this.#versionedText, this.#choice ?? { from: 0, to: 0 }),
      invisibleBadges(text, findInvisible(text)),
      EditorView.decorations.of(Decoration.set(added)),
    );
    const emptiness = this.#choice
      ? "No text: only the fields above will go."
      : "Choose which words to send.";
    this.#readOnlyView.element.dataset.empty = text === "" ? emptiness : "";
  }

  async #compareFormatting(choice: Choice): Promise<void> {
    const { htmlSha256 } = await this.words();
    if (choice === this.#choice && htmlSha256 !== this.#options.earlier?.words?.htmlSha256)
      this.#changes?.addFormatting();
  }

  #others(items: readonly ItemHistory[]): ItemHistory[] {
    return items.filter(({ uri }) => uri !== this.#options.earlier?.uri);
  }

  #warnOfHeadline(): void {
    const { earlier } = this.#options;
    if (!this.#choice) return;
    const headline = this.fields.headline ?? "";
    const repeated = this.#others(this.#sent.repeatedIn(this.#choice, headline));
    renew(this.#repeats, repeatWarning(repeated));
    const follow = () => {
      this.#headline.value = "";
      this.#headline.dispatchEvent(new Event("input"));
    };
    const story = this.#versionedText.fields.headline ?? "";
    renew(
      this.#newHeadline,
      earlier && (headlineChange(earlier, headline) ?? headlineLeftBehind(earlier, story, follow)),
    );
  }

  #widening(choice: Choice): HTMLElement | undefined {
    const { earlier } = this.#options;
    if (!choice.widens || !earlier?.words) return undefined;
    const length = earlier.words.to - earlier.words.from;
    const went =
      length === 0 ? "the headline alone" : `an excerpt of ${count(length, "character")}`;
    return warning(
      codePoints(this.#textOf(choice)) > length
        ? "This is more than went out."
        : "These may not be the words that went out.",
      `Version ${earlier.revision} was ${went}.`,
      confirmation("Send these words in its place"),
    );
  }

  /** A correction of a flash is a flash too, and so is an update that is again a headline alone. */
  #urgency(choice: Choice): HTMLElement | undefined {
    const { earlier, isUpdate, entered, onUrgency } = this.#options;
    const urgency = this.#versionedText.fields.urgency ?? "";
    if (!earlier) return flashAgain(latestWordsOf(this.#items), urgency, onUrgency);
    return (
      urgencyChange(earlier, urgency, entered.urgency) ??
      (isUpdate && choice.to > choice.from ? flashAgain(earlier, urgency, onUrgency) : undefined)
    );
  }

  #invisibleCharacters(choice: Choice, rangeNow: () => Range): HTMLElement | undefined {
    const total = [this.#textOf(choice), ...Object.values(this.#versionedText.fields)]
      .flatMap((text) =>
        findInvisible(text).map(({ from, to }) => codePoints(text.slice(from, to))),
      )
      .reduce((sum, length) => sum + length, 0);
    if (total === 0) return undefined;
    const remove = () => this.#options.onRemoveInvisible(rangeNow());
    return warning(
      `${count(total, "invisible character")}, shown in red.`,
      "They can hide a message, or make a screen show the words in another order.",
      button({ class: "button" }, remove, "Remove them"),
      confirmation("Send them too"),
    );
  }

  #showCards(): void {
    if (this.#cardWarning?.isNeeded && this.#cardWarning.element.parentNode !== this.#warnings)
      this.#warnings.append(this.#cardWarning.element);
    else if (!this.#cardWarning?.isNeeded) this.#cardWarning?.element.remove();
  }

  #textOf({ from, to }: Range): string {
    return this.#versionedText.text.slice(from, to);
  }
}

/** A warning keeps its confirmation for as long as it says the same. */
function renew(place: HTMLElement, warning: HTMLElement | undefined): void {
  if (place.textContent !== (warning?.textContent ?? "")) fill(place, warning);
}

function obstacleTo(
  { fields }: VersionedText,
  choices: Choice[],
  wantsTake: boolean,
): string | undefined {
  const { kind } = readEmbargo(fields.embargo ?? "");
  if (kind === "unreadable") return "The embargo is not a time. Change it or remove it first.";
  if (choices.length === 0 && wantsTake) return "There is nothing new since the last take.";
  return choices.length === 0 ? "There is nothing to send: no text, and no headline." : undefined;
}
