import type { Extension, SelectionRange, Text } from "@codemirror/state";
import { EditorView, ViewPlugin } from "@codemirror/view";
import { type Id, type Passage, type Story, spellId } from "../../laptop";
import { locate, type Range } from "../anchored-range";
import { button, element, say } from "../element";
import { figure, quoted } from "../format";
import { icon } from "../icons";
import { warnBeforeLeaving } from "../leaving";
import type { Notices } from "../notices";
import type { Member } from "../story/member";
import type { Pane, SidePanel } from "../story/side-panel";
import { accept } from "../suggestions/accept";
import { OwnSuggestions } from "../suggestions/own-suggestions";
import { showSuggestions } from "../suggestions/shown-suggestions";
import { changesOf, withSpans } from "../suggestions/suggested-change";
import { throttle } from "../throttle";
import { commentHighlights, highlightComments } from "./comment-highlights";
import { Composer } from "./composer";
import { copyNotes } from "./copy-notes";
import { findPassage, passageAt, quoteOf } from "./passages";
import { announceReplies, offerThread } from "./reply-notice";
import type { Thread } from "./thread";
import { type Fit, ThreadCard } from "./thread-card";
import { quotedIn } from "./thread-quote";
import { Threads } from "./threads";
import type { Part } from "./wordings";

/** The pane lists this many threads at a time, and the text highlights at most so many. */
const PAGE = 50;
const MAX_HIGHLIGHTED = 300;
const MAX_PARTS_DRAWN = 1_000;
const REFRESH_MILLIS = 250;
/** Annotations are read for 4 ms and then not for 8 ms, so that they barely delay a key. */
const WORK_MILLIS = 4;
const DELAY_MILLIS = 8;

type Caret = Pick<SelectionRange, "head" | "empty">;

/**
 * The comments pane, and the highlights of its passages in the body. All its work is put off until
 * after the story has opened or the key has been painted, and a story with no comments has none.
 */
export class CommentsPane implements Pane {
  readonly title = "Comments";
  readonly #badge = element("span", { class: "badge", hidden: "" });
  readonly opener = element(
    "button",
    { type: "button", class: "tool review comments", title: "Comments" },
    icon("comment"),
    element("span", { class: "label" }, "Comments"),
    this.#badge,
  );
  readonly element: HTMLElement;
  readonly #story: Story;
  readonly #panel: SidePanel;
  readonly #notices: Notices;
  readonly #user: string;
  readonly #readOnly: boolean;
  readonly #threads: Threads;
  readonly #own: OwnSuggestions;
  readonly #composer = new Composer("Add a comment", "Comment", (text) => this.#start(text));
  readonly #subject = element("p", { class: "remark subject", id: "comment-subject" });
  readonly #tabs = {
    open: button({ class: "tool" }, () => this.#list("open")),
    resolved: button({ class: "tool" }, () => this.#list("resolved")),
  };
  readonly #cardList = element("div");
  readonly #more = button({ class: "button" }, () => this.#list(this.#which, this.#limit + PAGE));
  readonly #cards = new Map<Thread, ThreadCard>();
  readonly #refreshSoon = throttle(REFRESH_MILLIS, () => this.refresh());
  readonly #readSoon = throttle(DELAY_MILLIS, () => this.#read());
  #view: EditorView | undefined;
  /** Undefined while they have to be worked out again. */
  #lists: Record<"open" | "resolved", Thread[]> | undefined;
  #which: "open" | "resolved" = "open";
  #limit = PAGE;
  #current: Thread | undefined;
  /** The user's open suggestions that could be accepted at the last refresh. */
  #fitting = new Set<Thread>();
  /** The keys of the suggested parts that the selection ends in, which the editor draws itself. */
  #unfinished: string[] = [];
  /** What a new comment would be about. */
  #passage: Passage | undefined;
  /** Whether the user was last in the body. It keeps its selection while they are in a field. */
  #isInBody = true;

  constructor(member: Member, story: Story, panel: SidePanel, notices: Notices) {
    this.#story = story;
    this.#panel = panel;
    this.#notices = notices;
    this.#user = member.user;
    this.#readOnly = !member.mayWrite;
    this.#threads = new Threads(story);
    this.#own = new OwnSuggestions(story, member.user, this.#threads);
    const { box } = this.#composer;
    box.setAttribute("aria-describedby", this.#subject.id);
    box.addEventListener("focus", () => {
      if (!this.#composer.hasDraft) this.#takeSelection();
      this.#setCurrent(undefined);
    });
    this.#more.textContent = "Show more";
    this.element = element(
      "div",
      { class: "comments-pane" },
      element("p", { class: "remark" }, "For staff only. Comments never go to clients."),
      !this.#readOnly && element("div", { class: "card" }, this.#subject, this.#composer.element),
      element("div", { role: "group", "aria-label": "Show" }, this.#tabs.open, this.#tabs.resolved),
      this.#cardList,
      this.#more,
    );
    this.opener.ariaKeyShortcuts = "Control+Alt+M Meta+Alt+M";
    panel.add(this);
    announceReplies(member.user, story, notices, {
      isShown: () => this.element.isConnected,
      find: (id) => this.#threads.find(id),
      show: (thread) => this.#showThread(thread),
    });
    this.opener.addEventListener("click", () => {
      if (this.element.isConnected && this.#passage) box.focus();
    });
    // On the whole page, or a comment that was begun in the headline would be typed over it.
    addEventListener("keydown", (event) => {
      if (!isShortcut(event) || document.querySelector("dialog[open]")) return;
      event.preventDefault();
      this.#visit(event.composedPath()[0]);
    });
    warnBeforeLeaving(() =>
      [this.#composer, ...this.#cards.values()].some(({ hasDraft }) => hasDraft),
    );
  }

  /** For the body's editor. */
  get extension(): Extension {
    const plugin = ViewPlugin.define((view) => {
      this.#view = view;
      // The story's fields are slotted into the body's scroller.
      view.scrollDOM.addEventListener("focusin", ({ target }) => {
        this.#isInBody = target === view.contentDOM;
        if (this.element.isConnected) this.#refreshSoon();
      });
      const onArrival = () => this.#threads.isRead || this.#readSoon();
      this.#story.onArrival(onArrival);
      setTimeout(onArrival, REFRESH_MILLIS);
      return {
        update: ({ docChanged, selectionSet }) => {
          const isShown = this.element.isConnected;
          if (isShown && selectionSet && view.hasFocus) this.#followCaretSoon();
          if (docChanged && (isShown || this.#lists?.open.length)) this.#refreshSoon();
        },
      };
    });
    const click = ({ target, detail, clientX: x, clientY: y }: MouseEvent, view: EditorView) => {
      const isOnThread = target instanceof Element && target.closest(".commented, .suggested");
      // After a tap, the editor has yet to hear where the caret went.
      if (!isOnThread || !view.state.selection.main.empty || detail > 1) return;
      this.#onWordsClicked(view.posAtCoords({ x, y }, false), x);
    };
    return [
      commentHighlights,
      plugin,
      copyNotes(this.#story),
      EditorView.domEventObservers({ click }),
    ];
  }

  refresh(): void {
    const view = this.#view;
    if (!view) return;
    this.#lists ??= {
      open: this.#threads.inTurn("open"),
      resolved: this.#threads.inTurn("resolved"),
    };
    const { open, resolved } = this.#lists;
    say(this.#badge, figure(open.length));
    this.#badge.hidden = open.length === 0;
    const isShown = this.element.isConnected;
    if (isShown) {
      this.#showSubject(view);
      say(this.#tabs.open, `Open (${figure(open.length)})`);
      say(this.#tabs.resolved, `Resolved (${figure(resolved.length)})`);
      this.#showCards(view, this.#lists[this.#which]);
    }
    const about = this.#current
      ? this.#placeOf(this.#current)
      : this.#find(this.#passageBeingWritten);
    const drawn = open.slice(0, MAX_HIGHLIGHTED);
    const ranges = drawn.flatMap(
      ({ passage, isSuggestion }) => (!isSuggestion && this.#find(passage)) || [],
    );
    highlightComments(view, ranges, isShown ? about : undefined);
    let room = MAX_PARTS_DRAWN;
    const suggested = drawn.flatMap(({ parts, comment: { user } }) => {
      room -= parts.length;
      const changes = (room >= 0 && changesOf(this.#story, parts)) || [];
      return changes
        .filter((_, at) => !this.#unfinished.includes(spellId((parts[at] as Part).id)))
        .map((change) => ({ ...withSpans(this.#story, view.state.doc, change), user }));
    });
    showSuggestions(view, suggested);
    this.#tellOfStranded(view.state.doc);
  }

  /** The user's own suggestion leaves the text once it no longer fits. Suggest itself tells of the one being typed. */
  #tellOfStranded(doc: Text): void {
    if (!this.#threads.isRead) return;
    const fitted = this.#fitting;
    const open = this.#threads
      .startedBy(this.#user)
      .filter((it) => !it.resolved && it.parts.length > 0)
      .slice(-MAX_HIGHLIGHTED);
    this.#fitting = new Set(open.filter(({ parts }) => changesOf(this.#story, parts)));
    const isBeingTyped = ({ parts }: Thread) =>
      parts.some(({ id }) => this.#unfinished.includes(spellId(id)));
    const stranded = open.findLast(
      (it) => fitted.has(it) && !isBeingTyped(it) && this.#fitOf(it, doc) === "nothing",
    );
    if (!stranded) return;
    const title = "The words under your suggestion have changed, so it cannot be accepted.";
    offerThread(this.#notices, title, stranded.parts[0]?.text ?? "", () =>
      this.#showThread(stranded),
    );
  }

  onSuggested(unfinished: readonly Id[]): void {
    this.#unfinished = unfinished.map(spellId);
    // With any left unread, the draft's earlier wording would be drawn beside it.
    this.#threads.read(Infinity);
    this.#onWritten();
  }

  onHidden(): void {
    this.refresh();
  }

  /** On a narrow screen the pane and a keyboard would cover the text, so it is only offered. */
  #onWordsClicked(head: number, x: number): void {
    this.#which = "open";
    if (hasRoomForPanel()) this.#panel.float(this, x);
    this.#followCaret({ head, empty: true });
    const thread = this.#current;
    if (!thread || this.element.isConnected) return;
    const { user, text } = thread.comment;
    const title = `${thread.isSuggestion ? "A suggestion" : "A comment"} by ${user}.`;
    offerThread(this.#notices, title, thread.parts[0]?.text ?? text, () =>
      this.#showThread(thread),
    );
  }

  #showThread(thread: Thread): void {
    this.#which = thread.resolved ? "resolved" : "open";
    this.#current = thread;
    this.#panel.show(this);
    this.#showInText(thread);
    this.#cards.get(thread)?.element.focus();
  }

  get #passageBeingWritten(): Passage | undefined {
    const { box, hasDraft } = this.#composer;
    return hasDraft || box === document.activeElement ? this.#passage : undefined;
  }

  #find(passage: Passage | undefined): Range | undefined {
    return passage && this.#view && findPassage(this.#story, this.#view.state.doc, passage);
  }

  /** A suggestion is at its own characters, and never at their copies. */
  #placesOf({ isSuggestion, passage, quoted }: Thread): Range[] {
    if (!isSuggestion) return [this.#find(passage) ?? []].flat();
    return (quoted?.parts ?? []).flatMap((part) => locate(this.#story, part.passage) ?? []);
  }

  /** The one at the caret, or else the first. */
  #placeOf(thread: Thread): Range | undefined {
    const [places, head = 0] = [this.#placesOf(thread), this.#view?.state.selection.main.head];
    return places.find(({ from, to }) => from <= head && head <= to) ?? places[0];
  }

  #read(): void {
    if (this.#threads.read(performance.now() + WORK_MILLIS)) this.#lists = undefined;
    if (!this.#threads.isRead) this.#readSoon();
    if (!this.#lists) this.#refreshSoon();
  }

  /** Shows at once what the user has just written. */
  #onWritten(): void {
    this.#read();
    this.#lists = undefined;
    this.refresh();
  }

  /** A new comment is about the selection. Once it is begun, only another selection moves it. */
  #showSubject({ state }: EditorView): void {
    const { box, hasDraft } = this.#composer;
    const { main } = state.selection;
    const isBegun = hasDraft || (box === document.activeElement && this.#passage !== undefined);
    if (!isBegun || (!main.empty && this.#view?.hasFocus)) this.#takeSelection();
  }

  #takeSelection(): void {
    const state = this.#isInBody ? this.#view?.state : undefined;
    this.#passage = state && passageAt(this.#story, state.doc, state.selection.main);
    const quote = this.#passage?.quote;
    say(this.#subject, quote ? `On ${quoted(quote)}` : "On the whole story, or select some words.");
  }

  #showCards({ state }: EditorView, listed: Thread[]): void {
    const shown = new Set(listed.slice(0, this.#limit));
    if (this.#current && listed.includes(this.#current)) shown.add(this.#current);
    const focused = document.activeElement;
    for (const [thread, card] of this.#cards) {
      // A colleague's resolve must not take away a reply that is being written.
      // A rebase makes every thread anew, and then only a draft is worth an old card.
      const isCurrent = this.#threads.find(thread.id) === thread;
      if (card.hasDraft || (card.isBeingAnswered && isCurrent)) shown.add(thread);
      if (shown.has(thread)) continue;
      if (card.element.contains(focused)) this.#panel.element.focus();
      card.element.remove();
      this.#cards.delete(thread);
    }
    const placed = [...shown].map((thread) => ({ thread, range: this.#placesOf(thread)[0] }));
    placed.sort(
      (a, b) =>
        (a.range?.from ?? -1) - (b.range?.from ?? -1) ||
        a.thread.comment.atMillis - b.thread.comment.atMillis,
    );
    placed.forEach(({ thread, range }, index) => {
      const card = this.#cardOf(thread);
      const there = this.#cardList.children[index] ?? null;
      if (there !== card.element) this.#cardList.insertBefore(card.element, there);
      card.refresh(
        range && quoteOf(state.doc, range),
        thread === this.#current,
        this.#fitOf(thread, state.doc),
      );
    });
    for (const card of this.#cards.values()) card.onPlaced();
    // Moving a card takes the focus out of it.
    if (focused instanceof HTMLElement && this.#cardList.contains(focused))
      focused.focus({ preventScroll: true });
    for (const [which, tab] of Object.entries(this.#tabs))
      tab.ariaPressed = String(which === this.#which);
    this.#more.hidden = listed.length <= this.#limit;
  }

  #fitOf(thread: Thread, doc: Text): Fit {
    if (changesOf(this.#story, thread.parts)) return "whole";
    return !thread.resolved && thread.parts.length > 0 && this.#own.restsOf(thread, doc)
      ? "rest"
      : "nothing";
  }

  #cardOf(thread: Thread): ThreadCard {
    const known = this.#cards.get(thread);
    if (known) return known;
    const doc = () => (this.#view as EditorView).state.doc;
    const card = new ThreadCard(thread, {
      readOnly: this.#readOnly,
      quote: () => quotedIn(this.#story, doc(), thread),
      onVisit: () => this.#showInText(thread),
      onReply: (seen, text) => {
        this.#threads.reply(thread, seen, text);
        this.#which = "open";
        this.#onWritten();
      },
      onAccept: (wording) => accept(this.#story, wording),
      onSuggestRest: (seen) => {
        this.#own.takeOver(thread, seen, doc());
        this.#current = undefined;
        this.#onWritten();
      },
      onResolve: (seen, wording) => {
        this.#own.reject(thread, seen, wording);
        this.#current = undefined;
        this.#onWritten();
      },
    });
    card.element.addEventListener("focusin", () => this.#setCurrent(thread));
    this.#cards.set(thread, card);
    return card;
  }

  #setCurrent(thread: Thread | undefined): void {
    this.#current = thread;
    this.#refreshSoon();
  }

  #list(which: "open" | "resolved", limit = PAGE): void {
    this.#which = which;
    this.#limit = limit;
    this.refresh();
  }

  /** The focus stays in the box: whoever goes on typing after Enter must not write in the story. */
  #start(text: string): void {
    this.#threads.start(text, this.#passage);
    this.#which = "open";
    this.#deselect();
    this.#composer.box.focus();
    this.#onWritten();
  }

  #deselect(): void {
    this.#view?.dispatch({
      selection: { anchor: this.#view.state.selection.main.to },
      userEvent: "select",
    });
  }

  #showInText(thread: Thread): void {
    // Each visit goes on to a suggestion's next part.
    const [places, head = 0] = [this.#placesOf(thread), this.#view?.state.selection.main.head];
    const range = places[(places.findIndex(({ to }) => to === head) + 1) % places.length];
    if (!range) return;
    this.#view?.dispatch({
      selection: { anchor: range.to },
      userEvent: "select",
      effects: EditorView.scrollIntoView(range.from, { y: "center" }),
    });
    this.#current = thread;
    this.refresh();
  }

  readonly #followCaretSoon = throttle(REFRESH_MILLIS, () => {
    if (this.#view?.hasFocus) this.#followCaret();
  });

  /** Makes the thread at the caret the current one, and returns its card. */
  #followCaret(
    caret: Caret | undefined = this.#view?.state.selection.main,
  ): ThreadCard | undefined {
    const isAtCaret = (thread: Thread) =>
      caret?.empty &&
      this.#placesOf(thread).some(({ from, to }) => from <= caret.head && caret.head <= to);
    const was = this.#current;
    this.#current = this.#lists?.open.slice(0, MAX_HIGHLIGHTED).find(isAtCaret);
    this.refresh();
    const card = this.#current && this.#cards.get(this.#current);
    if (this.#current !== was) card?.element.scrollIntoView({ block: "nearest" });
    return card;
  }

  /** Leads from the body to the thread at the caret, or else to a new comment. */
  #visit(from: EventTarget | undefined): void {
    const isInBody = from === this.#view?.contentDOM;
    if (!isInBody && !this.element.isConnected) this.#deselect();
    this.#which = "open";
    this.#panel.enter(this, from);
    const card = isInBody ? this.#followCaret() : undefined;
    if (card) card.enter();
    else this.#composer.box.focus();
  }
}

function hasRoomForPanel(): boolean {
  return matchMedia("(width >= 60rem)").matches;
}

/** By `keyCode`, since with Alt `key` may be "µ", and `code` is another key's on some keyboards. */
function isShortcut(event: KeyboardEvent): boolean {
  const isControl = event.ctrlKey && !event.getModifierState("AltGraph");
  return event.keyCode === "M".charCodeAt(0) && event.altKey && (event.metaKey || isControl);
}
