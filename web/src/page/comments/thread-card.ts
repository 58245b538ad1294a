import { avatar } from "../avatar";
import { button, type Child, element, fill, say } from "../element";
import { count, moment, quoted } from "../format";
import { ReadingDelay } from "../review/reading-delay";
import { Composer } from "./composer";
import type { Message, Thread } from "./thread";
import type { Wording } from "./wordings";

const FIRST_REPLIES = 20;
const MORE_REPLIES = 100;

/** How much of a suggestion still fits the text, and what its thread then says. */
const FITS = {
  whole: "",
  rest: "An earlier wording of this was accepted.",
  nothing: "These words have changed since, so this cannot be accepted.",
};
export type Fit = keyof typeof FITS;

export interface ThreadActions {
  readOnly: boolean;
  quote(): HTMLElement[];
  onVisit(): void;
  /** `seen` is how many replies the card has shown, which may be fewer than have arrived. */
  onReply(seen: number, text: string): void;
  /** `wording` is the one of a suggestion's that the card has shown. */
  onResolve(seen: number, wording: Wording | undefined): void;
  onSuggestRest(seen: number): void;
  /** Resolves with why it failed, if it did. */
  onAccept(wording: Wording): Promise<string | undefined>;
}

/** One thread in the pane. A half-written reply and the focus survive all that colleagues do. */
export class ThreadCard {
  readonly element: HTMLElement;
  readonly #thread: Thread;
  readonly #actions: ThreadActions;
  readonly #quote: HTMLElement;
  readonly #fate = element("p", { class: "remark fate", dir: "auto" });
  /** The quote is a button, and so cannot be selected. */
  readonly #strandedWords = element("div", { class: "stranded-words" });
  readonly #messages = element("div");
  readonly #outcome = element("div", { class: "outcome" });
  readonly #readingDelay = new ReadingDelay(this.#outcome);
  readonly #failure = element("p", { class: "remark failed", role: "status" });
  readonly #composer: Composer;
  #limit = FIRST_REPLIES;
  #seen = 0;
  #wording: Wording | undefined;
  #shown = "";

  constructor(thread: Thread, actions: ThreadActions) {
    this.#thread = thread;
    this.#actions = actions;
    this.#composer = new Composer("Reply", "Reply", (text) => actions.onReply(this.#seen, text));
    const { passage, comment, isSuggestion } = thread;
    this.#quote = button(
      { class: "quote", dir: "auto", title: "Show it in the text" },
      actions.onVisit,
    );
    this.element = element(
      "article",
      {
        class: "card thread",
        tabindex: "-1",
        "aria-label": `${isSuggestion ? "Suggestion" : "Comment"} by ${comment.user}`,
      },
      passage || isSuggestion ? this.#quote : element("p", { class: "eyebrow" }, "The whole story"),
      this.#fate,
      this.#strandedWords,
      this.#messages,
      element("div", { class: "foot" }, !actions.readOnly && this.#composer.element, this.#outcome),
      isSuggestion && this.#failure,
    );
  }

  get hasDraft(): boolean {
    return this.#composer.hasDraft;
  }

  get isBeingAnswered(): boolean {
    return this.hasDraft || this.#composer.box === document.activeElement;
  }

  /** Whoever has come here by a key may go on typing, so that goes into a reply. */
  enter(): void {
    (this.#actions.readOnly ? this.element : this.#composer.box).focus();
  }

  /** A suggestion that has just taken another's place must not get the click that was meant for that one. */
  onPlaced(): void {
    if (this.#thread.isSuggestion)
      this.#readingDelay.onDrawn(`${this.element.offsetTop} ${this.#shown}`);
  }

  /** @param wordsNow how the passage reads now, if this replica has it */
  refresh(wordsNow: string | undefined, isCurrent: boolean, fits: Fit): void {
    const thread = this.#thread;
    const { passage, comment, replies, resolved, isSuggestion, wording } = thread;
    this.element.ariaCurrent = isCurrent ? "true" : null;
    this.element.classList.toggle("gone", wordsNow === "" && !isSuggestion);
    const fate = isSuggestion
      ? stateOf(thread, fits)
      : passage
        ? fateOf(passage.quote, wordsNow)
        : "";
    if (this.#fate.textContent !== fate) fill(this.#fate, fate !== "" && fate);

    const shows = `${replies.length} ${resolved?.key} ${this.#limit} ${fits} ${wording?.key} ${wording?.isWhole}`;
    if (shows === this.#shown) return;
    this.#shown = shows;
    this.#seen = replies.length;
    this.#wording = wording;
    fill(this.#quote, ...this.#actions.quote());
    const isStranded = isSuggestion && !resolved && fits === "nothing";
    const words = isStranded
      ? thread.parts.map(({ text }) => text).filter((it) => /\S/.test(it))
      : [];
    fill(
      this.#strandedWords,
      words.length > 0 && element("p", { class: "remark" }, "Its new words, to copy:"),
      ...words.map((text) => element("blockquote", { dir: "auto" }, text)),
    );
    const hadFocus = this.element.contains(document.activeElement);
    const hidden = replies.length - this.#limit;
    const showEarlier = () => {
      this.#limit += MORE_REPLIES;
      this.refresh(wordsNow, isCurrent, fits);
    };
    fill(
      this.#messages,
      row(isSuggestion ? { ...comment, text: "Suggested this." } : comment),
      hidden > 0 && button({ class: "tool" }, showEarlier, count(hidden, "earlier message")),
      ...replies.slice(-this.#limit).map(row),
    );
    fill(
      this.#outcome,
      ...(isSuggestion ? this.#verdictOn(resolved, fits) : this.#outcomeOf(resolved)),
    );
    this.element.classList.toggle("resolved", resolved !== undefined);
    if (hadFocus && !this.element.contains(document.activeElement)) this.element.focus();
  }

  #verdictOn(resolved: Message | undefined, fits: Fit): Child[] {
    const { readOnly, onReply, onAccept, onSuggestRest } = this.#actions;
    const { accepted, wording, comment } = this.#thread;
    if (!wording || (wording.isEmpty && !accepted)) return this.#outcomeOf(resolved);
    const verb = accepted ? "Accepted" : resolved?.user === comment.user ? "Withdrawn" : "Rejected";
    if (resolved)
      return [
        element("span", { class: "remark" }, `${verb} by ${resolved.user}`),
        !readOnly &&
          !accepted &&
          button({ class: "button" }, () => onReply(this.#seen, ""), "Reopen"),
      ];
    const tryToAccept = async () => {
      say(this.#failure, "");
      say(accept, "Accepting…");
      say(this.#failure, (await onAccept(wording)) ?? "");
      say(accept, "Accept");
    };
    const accept = button(
      { class: "button primary", "data-wording": wording.key },
      tryToAccept,
      "Accept",
    );
    const suggestRest = button(
      { class: "button", "data-wording": wording.key },
      () => onSuggestRest(this.#seen),
      "Suggest the rest",
    );
    return readOnly
      ? []
      : [fits === "whole" && accept, fits === "rest" && suggestRest, this.#resolveButton("Reject")];
  }

  /** It differs after a reply or a new wording, so that a press which began before that does not settle it unread. */
  #resolveButton(label: string): HTMLElement {
    const attributes = { class: "button", "data-shown": `${this.#seen} ${this.#wording?.key}` };
    return button(attributes, () => this.#actions.onResolve(this.#seen, this.#wording), label);
  }

  #outcomeOf(resolved: Message | undefined): Child[] {
    const { readOnly, onReply } = this.#actions;
    if (!resolved) return [!readOnly && this.#resolveButton("Resolve")];
    return [
      element("span", { class: "remark" }, `Resolved by ${resolved.user}`),
      !readOnly && button({ class: "button" }, () => onReply(this.#seen, ""), "Reopen"),
    ];
  }
}

/** What somebody must know before they answer a suggestion. */
function stateOf(thread: Thread, fits: Fit): string {
  const [{ wording, comment }, answer] = [thread, thread.overtakenAnswer()];
  if (wording?.isEmpty && !thread.accepted)
    return `${comment.user} has withdrawn this, or made it part of another suggestion.`;
  const rejection = thread.rejections.findLast((it) => it.wording === thread.quoted?.key);
  if (thread.accepted && rejection) return `${rejection.message.user} had rejected this.`;
  if (thread.resolved) return "";
  if (!wording?.isWhole) return "These words have not arrived yet.";
  const [rival] = thread.wordings.rivals;
  const others = rival?.parts.map(({ text }) => quoted(text));
  return [
    fits !== "rest" && answer && `${answer.message.user} ${answer.verb} an earlier wording.`,
    FITS[fits],
    others && `In another window, ${comment.user} had ${others.join(" and ")}.`,
  ]
    .filter(Boolean)
    .join(" ");
}

function fateOf(quote: string, wordsNow: string | undefined): string {
  if (wordsNow === undefined) return "These words have not arrived yet.";
  if (wordsNow === "") return "These words have been deleted or moved.";
  return wordsNow === quote ? "" : `Now reads: ${wordsNow}`;
}

function row({ user, atMillis, text }: Message): HTMLElement {
  return element(
    "div",
    { class: "said" },
    avatar(user),
    element("strong", {}, user),
    element("span", { class: "when" }, moment(atMillis)),
    text === ""
      ? element("p", { class: "remark" }, "Reopened this.")
      : element("p", { dir: "auto" }, text.replace(/\n{3,}/g, "\n\n")),
  );
}
