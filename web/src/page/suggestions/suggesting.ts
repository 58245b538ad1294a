import {
  ChangeSet,
  EditorState,
  type Extension,
  StateEffect,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import { fitsAnnotation, type Id, type Story, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import { clipboardTokens, pastedToken } from "../comments/clipboard-token";
import { alreadyChosen } from "../editor/exact-deletes";
import { divertedChanges, type WantedText, wantedText } from "../editor/joint-edit";
import { refusalOfKeys } from "../editor/lost-caret";
import { editVeto } from "../editor/story-binding";
import { isEdit } from "../editor/undo";
import type { Direction, UndoOrder, UndoStep } from "../editor/undo-order";
import { readFinalSelection } from "../editor/unreported-selection";
import { button, element } from "../element";
import { cellSelection } from "../formatting/cell-caret";
import { formattedAs } from "../formatting/edit-plan";
import { asMoved } from "../formatting/formatted-copy";
import { pendingLooks } from "../formatting/kept-formatting";
import { refusalOfCells } from "../formatting/reshaped-tables";
import { type Edit, keepingCells } from "../formatting/table-rule";
import { icon } from "../icons";
import { originsOfEach } from "../origins";
import { type Draft, draft, setDraft } from "./draft";
import { othersWords } from "./others-words";
import { type Action, type News, OwnSuggestions } from "./own-suggestions";
import type { Proposal } from "./proposal";
import { proposalInput } from "./proposal-input";
import { proposalMotion } from "./proposal-motion";
import { proposalPointer } from "./proposal-pointer";
import { selecting, selectionKind, wantedRange } from "./proposal-view";
import { NOTHING_SHOWN, setSuggester, shownSuggestions } from "./shown-suggestions";
import { isTooLong } from "./suggested-change";

const MAX_AT_ONCE = 100;

const NOT_WORDS = "Only words of the body can be suggested. Switch Suggest off, or add a comment.";
const REAL_CHANGE = "That would change the story itself. Switch Suggest off first.";
const TOO_LARGE =
  "A suggestion changes at most 100 places, and 2,300 old and new characters in each.";
const TOO_STYLED = "That has too much formatting for one suggestion. Suggest it in parts.";
const STRUCK_OUT =
  "You have struck out those words already. Change your new words, or select all the old ones.";
const STALE = "A colleague has changed the words under your suggestion.";
const SELECTION_ENDED = "An answer to your suggestion has ended your selection. Select again.";
const NOT_AT_CARET = "That key cannot delete from inside your suggestion. Select the words first.";

const OVERTAKEN =
  "That suggestion has been accepted, rejected or changed since, so nothing was taken back.";

/** An action that has become a suggestion. */
const propose = StateEffect.define<Action>();

export interface SuggestingOptions {
  user: string;
  editor(): EditorView;
  undoOrder: UndoOrder;
  onRefused(reason: string): void;
  /** Tells the user what a colleague has done to their suggestion. */
  onNews(title: string, detail: string): void;
  /** @param unfinished the parts that the draft draws, and that must not be drawn again */
  onWritten(unfinished: readonly Id[]): void;
}

/** Suggesting mode, in which no action changes the story's words. Each edits a `Proposal`, or is refused. */
export class Suggesting {
  readonly #toggle = button(
    {
      class: "tool suggest",
      title: "Suggest changes, in place of making them",
    },
    () => this.#switch(),
    icon("suggest"),
    element("span", { class: "label" }, "Suggest"),
  );
  /** An input method must be able to edit its own letters, so it composes here and not in the text. */
  readonly #box = element("input", {
    class: "suggested-words",
    "aria-label": "Suggested words",
    hidden: "",
  });
  readonly elements = [this.#box, this.#toggle];
  /** For the body's editor. */
  readonly extension: Extension;
  /** For the headline's and the note's. */
  readonly guard: Extension = editVeto.of(() => (this.#isOn ? NOT_WORDS : undefined));
  readonly #story: Story;
  readonly #own: OwnSuggestions;
  readonly #options: SuggestingOptions;
  /** It outlasts a reload, after which the user would otherwise change the text unawares. */
  #isOn = history.state?.isSuggesting === true;
  #annotationsFollowed = 0;
  #wasStale = false;
  /** The user may still think that they have a selection, so a delete must not take its neighbour. */
  #isSelectionEnded = false;

  constructor(story: Story, options: SuggestingOptions) {
    this.#story = story;
    this.#own = new OwnSuggestions(story, options.user);
    this.#options = options;
    this.#toggle.ariaPressed = String(this.#isOn);
    const proposalIn = (state: EditorState) => (this.#isOn ? this.#proposalIn(state) : undefined);
    this.extension = [
      draft,
      selectionKind,
      shownSuggestions.init(() => ({ ...NOTHING_SHOWN, suggester: this.#suggester })),
      clipboardTokens(story, options.user, () => this.#own.takeLastCut()),
      wantedText.of((state) => (this.#isOn ? this.#wantedText(state) : undefined)),
      editVeto.of(() => (this.#isOn ? REAL_CHANGE : undefined)),
      EditorState.transactionFilter.of((transaction) =>
        this.#isOn && isEdit(transaction) ? this.#divert(transaction) : transaction,
      ),
      othersWords(options.user, options.onRefused),
      EditorView.updateListener.of((update) => this.#onUpdate(update)),
      proposalInput(
        proposalIn,
        (range, text, userEvent) => this.#replace(range, text, userEvent),
        (at) => this.#unstyle(at),
      ),
      proposalMotion(proposalIn),
      proposalPointer(proposalIn),
      ViewPlugin.define((view) => this.#listenTo(view)),
    ];
    options.undoOrder.include((direction) => this.#nextSteps(direction));
  }

  /** Refuses typing in the lines of `fields`, such as the dateline, and the undoing of it. */
  guardFields(fields: HTMLElement): void {
    const isRefused = (reason: string) => {
      if (this.#isOn) this.#options.onRefused(reason);
      return this.#isOn;
    };
    fields.addEventListener("beforeinput", (event) => {
      const isTyping =
        event.target instanceof HTMLInputElement && !/^history/.test(event.inputType);
      if (isTyping && isRefused(NOT_WORDS)) event.preventDefault();
    });
    // An input method's letters cannot be prevented. The field shows its value again when it is left.
    const dropComposed = (event: Event) => {
      const { target } = event;
      if (target instanceof HTMLInputElement && target.type === "text" && isRefused(NOT_WORDS))
        event.stopPropagation();
    };
    fields.addEventListener("input", dropComposed, true);
    this.#options.undoOrder.refusesChange = () => isRefused(REAL_CHANGE);
  }

  #listenTo(view: EditorView) {
    const onComposition = (event: Event) => {
      if (!this.#isOn || event.target !== view.contentDOM) return;
      // The editor would wait for the composition's end, which goes to the box, and hold back colleagues' edits.
      event.stopPropagation();
      this.#composeInBox(view);
    };
    view.dom.addEventListener("compositionstart", onComposition, true);
    const stop = this.#story.onArrival(() => this.#followColleagues(view));
    setTimeout(() => this.#followColleagues(view));
    return {
      destroy() {
        view.dom.removeEventListener("compositionstart", onComposition, true);
        stop();
      },
    };
  }

  #switch(): void {
    this.#isOn = !this.#isOn;
    this.#toggle.ariaPressed = String(this.#isOn);
    history.replaceState({ ...history.state, isSuggesting: this.#isOn }, "");
    const view = this.#options.editor();
    view.dispatch({ effects: [setDraft.of(undefined), setSuggester.of(this.#suggester)] });
    view.focus();
  }

  get #suggester(): string | undefined {
    return this.#isOn ? this.#options.user : undefined;
  }

  #endDraft(): void {
    this.#options.editor().dispatch({ effects: setDraft.of(undefined) });
  }

  #proposalIn(state: EditorState): Proposal {
    return this.#own.proposal(state.doc, state.field(draft));
  }

  #wantedText(state: EditorState): WantedText {
    const proposal = this.#proposalIn(state);
    const { doc } = proposal;
    const replaceAll: WantedText["replaceAll"] = (changes) => {
      const edits = changes.map(({ from, to, insert }) => ({ from, to, text: insert }));
      const specs =
        edits.length > 0 ? this.#proposing(state, proposal, edits, "input.replace.all") : [];
      const annotations =
        specs.length > 0 ? divertedChanges.of(ChangeSet.of(changes, doc.length)) : [];
      return state.update(...specs, { annotations });
    };
    const selection = wantedRange(proposal, state);
    const selectedOrigins = () => (selection ? proposal.originsIn(selection) : []);
    return { doc, styles: proposal, selection, selectedOrigins, replaceAll };
  }

  #divert(transaction: Transaction): TransactionSpec[] {
    const { changes, startState: state } = transaction;
    if (changes.empty) return this.#refuse(NOT_WORDS);
    // Keep and the restores speak of the story's own characters, and not of the proposal's.
    if (transaction.annotation(alreadyChosen) && !transaction.isUserEvent("delete"))
      return this.#refuse(REAL_CHANGE);
    const proposal = this.#proposalIn(state);
    const given = transaction.annotation(formattedAs)?.spans;
    const found: (Edit | undefined)[] = [];
    changes.iterChanges((from, to, start, end, text) => {
      const range = wantedRange(proposal, state, { from, to });
      const isMatchGone =
        range &&
        transaction.isUserEvent("input.replace") &&
        proposal.doc.sliceString(range.from, range.to) !== state.doc.sliceString(from, to);
      const spans = given && spansBetween(given, start, end, 0);
      found.push(range && !isMatchGone ? { ...range, text: text.toString(), spans } : undefined);
    });
    let edits = found.filter((each) => each !== undefined);
    if (edits.length < found.length) return this.#refuse(STRUCK_OUT);
    const isAtDraft = state.field(draft) && state.selection.main.empty;
    const caret = isAtDraft && transaction.isUserEvent("delete") && wantedRange(proposal, state);
    // The editor's own command has measured from beside the new words, and not from inside them.
    if (caret && caret.from < caret.to) edits = [{ ...caret, text: "" }];
    else if (caret && edits.some(({ from, to }) => from !== caret.to && to !== caret.to))
      return this.#refuse(NOT_AT_CARET);
    if (transaction.isUserEvent("move")) edits = asMoved(proposal, proposal.doc, edits);
    const userEvent = transaction.annotation(Transaction.userEvent) ?? "input";
    return this.#proposing(state, proposal, edits, userEvent);
  }

  #replace({ from, to }: Range, text: string, userEvent: string): boolean {
    const view = this.#options.editor();
    const { state } = view;
    const refusal = refusalOfKeys(state);
    const specs = refusal
      ? this.#refuse(refusal)
      : this.#proposing(state, this.#proposalIn(state), [{ from, to, text }], userEvent);
    view.dispatch(...specs);
    return specs.length > 0;
  }

  #unstyle(at: number): void {
    const view = this.#options.editor();
    const old = this.#proposalIn(view.state);
    const next = old.unstyled(at);
    if (next)
      view.dispatch(selecting(next, at), { effects: propose.of({ old, next, isKey: true }) });
    else this.#refuse(NOT_WORDS);
  }

  /** Makes all the edits or none. The caret is left after the first that inserts anything. */
  #proposing(
    state: EditorState,
    old: Proposal,
    asked: Edit[],
    userEvent: string,
  ): TransactionSpec[] {
    if (state.doc.length === 0)
      return this.#refuse("An empty story has nothing to suggest a change to.");
    const wasSelectionEnded = this.#isSelectionEnded;
    this.#isSelectionEnded = false;
    if (wasSelectionEnded && userEvent.startsWith("delete")) return this.#refuse(SELECTION_ENDED);
    const [selected, { column }] = [wantedRange(old, state), cellSelection(state)];
    const kept = keepingCells(old.doc, old, asked, selected && { ...selected, column });
    if (typeof kept === "string") return this.#refuse(kept);
    if (kept?.edits.length === 0) return [selecting(old, kept.caret)];
    const inStory = ({ from, to }: Range) => ({
      from: old.placeOf(from).at,
      to: old.placeOf(to).at,
    });
    const refusal = kept && refusalOfCells(state, asked, kept.edits.map(inStory));
    if (refusal) return this.#refuse(refusal);
    const edits = kept?.edits ?? asked;
    if (edits.length > MAX_AT_ONCE || edits.some(({ text }) => isTooLong({ from: 0, to: 0, text })))
      return this.#refuse(TOO_LARGE);
    const own = state.field(draft);
    let [next, pending] = [old, state.field(pendingLooks)];
    const token = userEvent === "input.paste" ? pastedToken(state) : undefined;
    const dragged = userEvent.startsWith("move")
      ? edits.flatMap((each) => old.originsIn(each))
      : [];
    const moved = originsOfEach(token?.origins ?? dragged, edits);
    for (const [index, { text, spans, ...range }] of [...edits.entries()].reverse()) {
      const annotations = spans
        ? formattedAs.of({ spans: spansBetween(spans, 0, Infinity, range.from) })
        : [];
      const looks = edits.length === 1 ? pending : {};
      ({ proposal: next, pending } = next.edited(
        range,
        text,
        { annotations, userEvent },
        looks,
        moved[index],
      ));
    }
    const made = next.changes.filter((each) => !old.changes.includes(each));
    const isKey = /^(input(\.type.*)?|delete(\.(back|for)ward|\.selection)?)$/.test(userEvent);
    const action = {
      old,
      next,
      isKey,
      isCut: userEvent === "delete.cut",
      completes: token?.suggestion,
    };
    if (made.some(isTooLong) || this.#own.hasTooManyParts(action)) return this.#refuse(TOO_LARGE);
    if (!made.every((each) => fitsAnnotation(state.sliceDoc(each.from, each.to) + each.text, each)))
      return this.#refuse(TOO_STYLED);
    const stale = this.#own.isDraftStale && old.changes.find(({ to }) => to === own?.to);
    const wider = stale && made.find(({ from, to }) => from <= stale.from && stale.to <= to);
    if (wider && wider.to - wider.from > stale.to - stale.from) return this.#refuse(STALE);

    const leading = edits.slice(0, Math.max(1, edits.findIndex(({ text }) => text !== "") + 1));
    const grown = leading.reduce((sum, { from, to, text }) => sum + text.length - (to - from), 0);
    const caret = kept?.caret ?? (leading.at(-1)?.to ?? 0) + grown;
    const { effects = [], ...selection } = selecting(next, caret, caret, pending);
    const proposed = propose.of(action);
    // In joining two specs, CodeMirror would drop the effect that ends the draft, since its value is undefined.
    return [{ ...selection, effects: [effects, proposed].flat() }];
  }

  #onUpdate({ transactions, docChanged, startState, state, view }: ViewUpdate): void {
    const effects = transactions.flatMap((each) => each.effects);
    const proposed = effects.find((effect) => effect.is(propose))?.value;
    const [was, is] = [startState.field(draft), state.field(draft)];
    const isMoved = effects.some((effect) => effect.is(setDraft)) || (was && !is);
    const isSelected = transactions.some((each) => each.isUserEvent("select"));
    if (isSelected) this.#isSelectionEnded = false;
    if (proposed) {
      this.#own.write(proposed, state.doc, is?.to ?? -1, this.#options.undoOrder.action);
      this.#warnIfStale();
    } else if (isMoved || (isSelected && !is)) {
      this.#own.enter(
        is && this.#own.proposal(state.doc, was).changes.find(({ to }) => to === is.to),
      );
    }
    if (isMoved) this.#onWritten(state);
    if (docChanged) this.#followColleagues(view);
  }

  #onWritten(state: EditorState): void {
    const drawn = (state.field(draft)?.far?.sources ?? []).concat(this.#own.draft ?? []);
    this.#options.onWritten(drawn.map(({ part }) => part.id));
  }

  /** Accepted words leave the user's suggestions. They would otherwise be shown twice, and suggested again. */
  #followColleagues(view: EditorView): void {
    const [{ annotations }, { state }] = [this.#story, view];
    const own = state.field(draft);
    const hasNews = annotations.length !== this.#annotationsFollowed;
    if (state.readOnly || state.doc.length !== this.#story.length || !(own || hasNews)) return;
    this.#annotationsFollowed = annotations.length;
    if (!own && !annotations.some(({ author }) => author.user === this.#options.user)) return;
    const { start, overtaken } = this.#own.followAnswers(state.doc);
    this.#tellOf(overtaken);
    const isAnswered = this.#own.isDraftAnswered || (own?.far && this.#own.isAnswered(own.far));
    if (own && (start !== undefined || isAnswered)) this.#leaveCaret(view, own, start);
    else if (this.#own.isDraftAnswered) this.#endDraft();
    else if (annotations.length > this.#annotationsFollowed) this.#onWritten(state);
    this.#warnIfStale();
  }

  #warnIfStale(): void {
    const isStale = this.#own.isDraftStale;
    if (isStale && !this.#wasStale)
      this.#options.onNews(STALE, "It stays under Comments, but cannot be accepted.");
    this.#wasStale = isStale;
  }

  #tellOf(overtaken: News["overtaken"]): void {
    const { user, onNews } = this.#options;
    const thread = this.#own.draft?.thread;
    const rejecter = thread?.accepted ? undefined : thread?.resolved?.user;
    if (rejecter && rejecter !== user)
      onNews(
        `${rejecter} has rejected the suggestion that you were writing.`,
        "It is under Comments, in Resolved.",
      );
    for (const { message, verb, isOpen } of overtaken)
      onNews(
        `${message.user} ${verb} your suggestion before your last change to it arrived.`,
        verb === "rejected"
          ? "That change still stands."
          : `The earlier wording is in the story. ${isOpen ? "What is left is still suggested." : "Nothing else is suggested."}`,
      );
  }

  /**
   * Leaves only a caret, once a suggestion at either end of the selection is accepted or rejected.
   *
   * @param start the wanted position of the draft's words, if they were accepted
   */
  #leaveCaret(view: EditorView, own: Draft, start: number | undefined): void {
    const wasSelection =
      this.#isSelectionEnded || !view.state.selection.main.empty || own.anchor !== own.head;
    const head = view.state.selection.main.empty ? own.head : own.anchor;
    if (start !== undefined) {
      const caret = start + head;
      const spec = selecting(
        this.#own.proposal(view.state.doc),
        caret,
        caret,
        view.state.field(pendingLooks),
      );
      view.dispatch({ ...spec, scrollIntoView: false });
    } else {
      const left = this.#own.isDraftAnswered
        ? undefined
        : { ...own, anchor: head, head, isReversed: false, far: undefined };
      view.dispatch({
        selection: { anchor: own.to },
        effects: setDraft.of(left),
        userEvent: "delete.selection",
      });
      if (!left && !this.#box.hidden) view.focus();
    }
    this.#isSelectionEnded = wasSelection;
  }

  #nextSteps(direction: Direction): UndoStep[] {
    const { editor, undoOrder } = this.#options;
    const action = this.#own.nextAction(direction);
    const take = () => {
      if (!this.#own.reverse(direction, undoOrder.action)) this.#refuse(OVERTAKEN);
      this.#endDraft();
    };
    const show = () => editor().focus();
    return action === undefined ? [] : [{ action, take, show, isSuggestion: true }];
  }

  #composeInBox(view: EditorView): void {
    readFinalSelection(view);
    const box = this.#box;
    /** What the suggestion has of the box's letters, which end at the caret. */
    let taken = "";
    Object.assign(box, { value: "", hidden: false });
    box.oninput = () => {
      const range = wantedRange(this.#proposalIn(view.state), view.state);
      const text = box.value.toWellFormed();
      if (!range) this.#refuse(STRUCK_OUT);
      else if (this.#replace({ from: range.from - taken.length, to: range.to }, text, "input.type"))
        taken = text;
    };
    box.onblur = () => box.setAttribute("hidden", "");
    box.focus();
  }

  #refuse(reason: string): TransactionSpec[] {
    this.#options.onRefused(reason);
    return [];
  }
}
