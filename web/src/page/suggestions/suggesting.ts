import {
  EditorState,
  type Extension,
  Prec,
  StateEffect,
  type Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { EditorView, keymap, type ViewUpdate } from "@codemirror/view";
import { type Id, MAX_SUGGESTION_LENGTH, type Story } from "../../laptop";
import { Threads } from "../comments/threads";
import { isEdit } from "../editor/undo";
import type { UndoOrder } from "../editor/undo-order";
import { button, element } from "../element";
import { icon } from "../icons";
import { backspaced, draft, extended, setDraft } from "./draft";
import { passageOf, type SuggestedChange } from "./suggested-change";

/** A draft is saved this long after its first unsaved key, in place of what was saved of it before. */
const SAVE_MILLIS = 1_000;
const MAX_AT_ONCE = 100;
/** This leaves room for the words around it. */
const MAX_LENGTH = MAX_SUGGESTION_LENGTH - 100;

/** Finished changes, in place of the draft. */
const finish = StateEffect.define<readonly SuggestedChange[]>();

export interface SuggestingOptions {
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
      "aria-pressed": "false",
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
  readonly #story: Story;
  readonly #threads: Threads;
  readonly #options: SuggestingOptions;
  /** This page's suggestions, which Undo withdraws. */
  #made: { id: Id; action: number }[] = [];
  #unfinished: Id | undefined;
  #saving: ReturnType<typeof setTimeout> | undefined;
  #isOn = false;

  constructor(story: Story, options: SuggestingOptions) {
    this.#story = story;
    this.#threads = new Threads(story);
    this.#options = options;
    const backspace = (view: EditorView) => {
      const old = view.state.field(draft);
      if (old) view.dispatch(this.#drafting(backspaced(old, view.state.doc)));
      return !!old;
    };
    this.extension = [
      draft,
      EditorState.transactionFilter.of((transaction) =>
        this.#isOn && isEdit(transaction) ? this.#divert(transaction) : transaction,
      ),
      EditorView.updateListener.of((update) => this.#onUpdate(update)),
      Prec.high(keymap.of([{ key: "Backspace", run: backspace }])),
      EditorView.domEventObservers({
        compositionstart: () => void (this.#isOn && this.#composeInBox()),
      }),
    ];
    options.undoOrder.include((direction) =>
      direction === "undo"
        ? [
            ...this.#made.map(({ id, action }) => ({ action, take: () => this.#takeBack(id) })),
            ...(this.#saving
              ? [{ action: Infinity, take: () => this.#takeBack(this.#unfinished) }]
              : []),
          ].map((step) => ({ ...step, show: () => options.editor().focus() }))
        : [],
    );
    addEventListener("beforeunload", (event) => this.#saving && event.preventDefault());
  }

  #switch(): void {
    this.#isOn = !this.#isOn;
    this.#toggle.ariaPressed = String(this.#isOn);
    const view = this.#options.editor();
    view.dispatch({ effects: [finish.of([]), setDraft.of(undefined)] });
    view.focus();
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
    return longer ? this.#drafting(longer) : this.#drafting(first, finish.of([]));
  }

  #drafting(change: SuggestedChange, ...effects: StateEffect<unknown>[]): TransactionSpec {
    if (isTooLong(change)) return this.#refuseSize();
    return {
      effects: [...effects, setDraft.of(change)],
      selection: { anchor: change.to },
      userEvent: "select",
    };
  }

  #onUpdate({ transactions, startState, state, view }: ViewUpdate): void {
    for (const effect of transactions.flatMap(({ effects }) => effects)) {
      if (effect.is(finish)) {
        this.#save(startState.field(draft));
        this.#unfinished = undefined;
        for (const change of effect.value) this.#post(change);
        this.#options.onWritten(undefined);
      } else if (effect.is(setDraft) && effect.value) {
        this.#saving ??= setTimeout(() => this.#save(view.state.field(draft)), SAVE_MILLIS);
      }
    }
    const [current, { anchor, head }] = [state.field(draft), state.selection.main];
    if (current && (anchor !== current.to || head !== current.to))
      view.dispatch({ effects: [finish.of([]), setDraft.of(undefined)] });
  }

  #save(change: SuggestedChange | undefined): void {
    if (!this.#saving || !change) return;
    this.#withdraw(this.#unfinished);
    this.#unfinished = this.#post(change);
    this.#options.onWritten(this.#unfinished);
  }

  #post(change: SuggestedChange): Id | undefined {
    const { doc } = this.#options.editor().state;
    if (doc.length === 0 || doc.sliceString(change.from, change.to) === change.text)
      return undefined;
    const { passage, replaces } = passageOf(this.#story, doc, change);
    const id = this.#threads.start(change.text, passage, replaces);
    this.#made.push({ id, action: this.#options.undoOrder.action });
    return id;
  }

  #withdraw(id: Id | undefined): void {
    clearTimeout(this.#saving);
    this.#saving = undefined;
    if (id) this.#threads.resolve({ id }, 0);
    this.#made = this.#made.filter((each) => each.id !== id);
  }

  #takeBack(id: Id | undefined): void {
    this.#withdraw(id);
    this.#options.editor().dispatch({ effects: [finish.of([]), setDraft.of(undefined)] });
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

function isTooLong({ from, to, text }: SuggestedChange): boolean {
  return to - from + text.length > MAX_LENGTH;
}
