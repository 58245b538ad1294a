import {
  EditorState,
  type Extension,
  Prec,
  StateEffect,
  type Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { EditorView, keymap, type ViewUpdate } from "@codemirror/view";
import type { Id, Story } from "../../laptop";
import { isEdit } from "../editor/undo";
import type { Direction, UndoOrder, UndoStep } from "../editor/undo-order";
import { button, element } from "../element";
import { icon } from "../icons";
import { backspaced, draft, extended, setDraft, wordBackspaced } from "./draft";
import { OwnSuggestions } from "./own-suggestions";
import { isTooLong, type SuggestedChange } from "./suggested-change";

/** A draft is saved this long after its first unsaved key, in place of what was saved of it before. */
const SAVE_MILLIS = 1_000;
const MAX_AT_ONCE = 100;

/** Finished changes, in place of the draft. */
const finish = StateEffect.define<readonly SuggestedChange[]>();
/** Makes the suggestion that ends here the draft again. */
const resume = StateEffect.define<number>();

export interface SuggestingOptions {
  user: string;
  editor(): EditorView;
  undoOrder: UndoOrder;
  onRefused(reason: string): void;
  /** @param unfinished the suggestion that stands for the draft, and so must not be drawn too */
  onWritten(unfinished: Id | undefined): void;
}

/** Suggesting mode, in which no edit of the body reaches the text. Each becomes a suggestion. */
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
  readonly guard: Extension = EditorState.transactionFilter.of((transaction) =>
    this.#isOn && transaction.docChanged ? this.#refuseOther() : transaction,
  );
  readonly #own: OwnSuggestions;
  readonly #options: SuggestingOptions;
  #saving: ReturnType<typeof setTimeout> | undefined;
  /** The action of the draft's last key. */
  #action = 0;
  /** It outlasts a reload, after which the user would otherwise change the text unawares. */
  #isOn = history.state?.isSuggesting === true;

  constructor(story: Story, options: SuggestingOptions) {
    this.#own = new OwnSuggestions(story, options.user);
    this.#options = options;
    this.#toggle.ariaPressed = String(this.#isOn);
    const shorten = (shortened: typeof backspaced) => (view: EditorView) => {
      const old = view.state.field(draft);
      if (old) view.dispatch(this.#drafting(shortened(old, view.state.doc)));
      return !!old;
    };
    this.extension = [
      draft,
      EditorState.transactionFilter.of((transaction) =>
        this.#isOn && isEdit(transaction) ? this.#divert(transaction) : transaction,
      ),
      EditorView.updateListener.of((update) => this.#onUpdate(update)),
      Prec.high(
        keymap.of([
          { key: "Backspace", run: shorten(backspaced) },
          { key: "Mod-Backspace", mac: "Alt-Backspace", run: shorten(wordBackspaced) },
        ]),
      ),
      EditorView.domEventObservers({
        compositionstart: () => void (this.#isOn && this.#composeInBox()),
      }),
    ];
    options.undoOrder.include((direction) => this.#nextSteps(direction));
    story.onArrival(() => this.#followAnswers());
    addEventListener("beforeunload", (event) => this.#saving && event.preventDefault());
  }

  #switch(): void {
    this.#isOn = !this.#isOn;
    this.#toggle.ariaPressed = String(this.#isOn);
    history.replaceState({ ...history.state, isSuggesting: this.#isOn }, "");
    this.#endDraft();
    this.#options.editor().focus();
  }

  #endDraft(): void {
    this.#options.editor().dispatch({ effects: [finish.of([]), setDraft.of(undefined)] });
  }

  #divert({ changes, startState }: Transaction): TransactionSpec {
    const edits: SuggestedChange[] = [];
    changes.iterChanges((from, to, _from, _to, text) =>
      edits.push({ from, to, text: text.toString() }),
    );
    const [first] = edits;
    if (!first) return this.#refuseOther();
    if (startState.doc.length === 0)
      return this.#refuse("An empty story has nothing to suggest a change to.");
    if (edits.length > MAX_AT_ONCE || edits.some(isTooLong)) return this.#refuseSize();
    if (edits.length > 1) return { effects: [finish.of(edits), setDraft.of(undefined)] };
    const old = startState.field(draft);
    const longer = old && extended(old, first, startState.doc);
    if (longer) return this.#drafting(longer);
    const { empty, head } = startState.selection.main;
    const earlier = !old && empty ? this.#own.endingAt(head) : undefined;
    const resumed = earlier && extended(earlier, first, startState.doc);
    return resumed
      ? this.#drafting(resumed, resume.of(head))
      : this.#drafting(first, finish.of([]));
  }

  #drafting(change: SuggestedChange, ...effects: StateEffect<unknown>[]): TransactionSpec {
    if (isTooLong(change)) return this.#refuseSize();
    return {
      effects: [...effects, setDraft.of(change)],
      selection: { anchor: change.to },
      userEvent: "select",
    };
  }

  #onUpdate({ transactions, docChanged, startState, state, view }: ViewUpdate): void {
    for (const effect of transactions.flatMap(({ effects }) => effects)) {
      if (effect.is(finish)) {
        this.#save(startState.field(draft));
        if (effect.value.length > 0) this.#action = this.#options.undoOrder.action;
        this.#own.finish(effect.value, state.doc, this.#action);
        this.#options.onWritten(undefined);
      } else if (effect.is(resume)) {
        this.#own.resumeAt(effect.value);
        this.#options.onWritten(this.#own.unfinished);
      } else if (effect.is(setDraft) && effect.value) {
        this.#action = this.#options.undoOrder.action;
        this.#saving ??= setTimeout(() => this.#save(view.state.field(draft)), SAVE_MILLIS);
      }
    }
    // An acceptance may have moved the caret, which must not end the draft as it was.
    if (docChanged) this.#followAnswers();
    const [current, { anchor, head }] = [view.state.field(draft), view.state.selection.main];
    if (current && (anchor !== current.to || head !== current.to)) this.#endDraft();
  }

  #save(change: SuggestedChange | undefined): void {
    if (!this.#saving) return;
    clearTimeout(this.#saving);
    this.#saving = undefined;
    if (change) this.#own.saveDraft(change, this.#options.editor().state.doc);
    this.#options.onWritten(this.#own.unfinished);
  }

  /** Accepted words leave the draft. They would otherwise be shown twice, and suggested again. */
  #followAnswers(): void {
    const view = this.#own.unfinished && this.#options.editor();
    const current = view?.state.field(draft);
    if (!view || !current || !this.#own.isDraftAnswered) return;
    const rest = this.#own.restAfterAcceptance(current);
    if (rest) view.dispatch(this.#drafting(rest));
    else if (this.#saving) return;
    else this.#endDraft();
    if (!this.#box.hidden) view.focus();
  }

  #nextSteps(direction: Direction): UndoStep[] {
    const { editor, undoOrder } = this.#options;
    const hasDraft = direction === "undo" && editor().state.field(draft) !== undefined;
    const action = hasDraft ? this.#action : this.#own.nextAction(direction);
    const take = () => {
      this.#endDraft();
      if (this.#own.nextAction(direction) === action)
        this.#own.reverse(direction, undoOrder.action);
      this.#options.onWritten(undefined);
    };
    return action === undefined ? [] : [{ action, take, show: () => editor().focus() }];
  }

  #composeInBox(): void {
    const [view, box] = [this.#options.editor(), this.#box];
    const { from, to } = view.state.selection.main;
    const start = view.state.field(draft) ?? { from, to, text: "" };
    view.dispatch(this.#drafting(start));
    Object.assign(box, { value: "", hidden: false });
    box.oninput = () => {
      const current = view.state.field(draft);
      if (current)
        view.dispatch(this.#drafting({ ...current, text: start.text + box.value.toWellFormed() }));
    };
    box.onblur = () => box.setAttribute("hidden", "");
    box.focus();
  }

  #refuseOther(): TransactionSpec {
    return this.#refuse(
      "Only words of the body can be suggested. Switch Suggest off, or add a comment.",
    );
  }

  #refuseSize(): TransactionSpec {
    return this.#refuse(
      "A suggestion has at most 2,300 old and new characters, and one action makes at most 100.",
    );
  }

  #refuse(reason: string): TransactionSpec {
    this.#options.onRefused(reason);
    return {};
  }
}
