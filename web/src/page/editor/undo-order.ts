import { invertedEffects } from "@codemirror/commands";
import { type Extension, Facet, StateEffect, type Transaction } from "@codemirror/state";
import { type EditorView, keymap, runScopeHandlers } from "@codemirror/view";
import type { Story } from "../../laptop";
import type { SectionViews } from "./editor";
import { isEdit, redoMine, undoMine } from "./undo";

export type Direction = "undo" | "redo";

/** What one text or field would do at an undo or a redo. */
export interface UndoStep {
  /** The action that it reverses. A later one has a higher number. */
  action: number;
  take(): void;
  /** Puts the focus where it was taken. */
  show(): void;
  isSuggestion?: true;
  /** It makes more than one edit. */
  hasSequel?: boolean;
}

/** It is given the number of the undo or redo that it follows. */
type Sequel = (view: EditorView, action: number) => void;

/** Each is shown a coming undo or redo with the action that it reverses, and may give an edit to follow it. */
export const afterReversal =
  Facet.define<(reversal: Transaction, action: number) => Sequel | undefined>();

const COMMANDS = { undo: undoMine, redo: redoMine };
const DIRECTIONS: Record<string, Direction> = { historyUndo: "undo", historyRedo: "redo" };
const partOf = StateEffect.define<number>();

/**
 * Undo takes back the user's last action, whole, wherever on the page it was. Each text and the
 * fields keep their own steps, numbered by action, and this takes those with the highest number.
 * An action is all that one event's handler changes, and an undo is an action too.
 */
export class UndoOrder {
  /** For each of the story's editors. */
  readonly extension: Extension = [
    invertedEffects.of((transaction) => (isEdit(transaction) ? [partOf.of(this.action)] : [])),
    keymap.of([
      { key: "Mod-z", run: () => this.reverse("undo"), scope: "editor page" },
      { key: "Mod-Shift-z", run: () => this.reverse("redo"), scope: "editor page" },
      { key: "Ctrl-y", run: () => this.reverse("redo"), scope: "editor page" },
    ]),
  ];
  readonly #story: Story;
  readonly #views: () => SectionViews;
  readonly #otherSteps: ((direction: Direction) => UndoStep[])[] = [];
  #action = 0;
  /** Is asked before a step that would change the story itself. If it refuses, it tells the user why. */
  refusesChange = () => false;

  /** @param views is not called before the editors are mounted */
  constructor(story: Story, views: () => SectionViews) {
    this.#story = story;
    this.#views = views;
  }

  /** The number of the action that is under way. */
  get action(): number {
    queueMicrotask(() => this.#action++);
    return this.#action;
  }

  include(nextSteps: (direction: Direction) => UndoStep[]): void {
    this.#otherSteps.push(nextSteps);
  }

  /**
   * Makes the keys and the browser's menu work outside the editors too. A dialog, and a text box
   * outside `fields`, keep the browser's own undo.
   */
  listenOnPage(fields: Element): void {
    const isOurs = (event: Event) => {
      const [target] = event.composedPath();
      if (event.defaultPrevented || document.querySelector("dialog[open]")) return false;
      return (
        target instanceof Element && (fields.contains(target) || !target.matches("input, textarea"))
      );
    };
    addEventListener("keydown", (event) => {
      if (isOurs(event) && runScopeHandlers(this.#views().body, event, "page"))
        event.preventDefault();
    });
    addEventListener("beforeinput", (event) => {
      const direction = DIRECTIONS[event.inputType];
      if (!direction || !isOurs(event)) return;
      event.preventDefault();
      // When another box has no more to undo, the browser goes on to these, which nobody asked for.
      if ((event.composedPath()[0] as Element).matches(":focus")) this.reverse(direction);
    });
  }

  reverse(direction: Direction): true {
    const steps = [
      ...Object.values(this.#views()).flatMap((view) => nextStep(view, direction, this) ?? []),
      ...this.#otherSteps.flatMap((nextSteps) => nextSteps(direction)),
    ];
    const last = Math.max(...steps.map(({ action }) => action));
    const parts = steps.filter(({ action }) => action === last);
    if (parts.some(({ isSuggestion }) => !isSuggestion) && this.refusesChange()) return true;
    const takeAll = () => {
      for (const part of parts) part.take();
    };
    if (parts.length > 1 || parts[0]?.hasSequel) this.#story.transact(takeAll);
    else takeAll();
    parts[0]?.show();
    return true;
  }
}

/** CodeMirror does not show its history, so the command is first run with nothing dispatched. */
function nextStep(view: EditorView, direction: Direction, order: UndoOrder): UndoStep | undefined {
  const trial: Transaction[] = [];
  COMMANDS[direction]({ state: view.state, dispatch: (each) => trial.push(each) });
  const { effects = [] } = trial.at(-1) ?? {};
  const actions = effects.flatMap((effect) => (effect.is(partOf) ? [effect.value] : []));
  if (actions.length === 0) return undefined;
  const action = Math.max(...actions);
  const sequels = view.state
    .facet(afterReversal)
    .flatMap((ask) => ask(trial.at(-1) as Transaction, action) ?? []);
  return {
    action,
    hasSequel: sequels.length > 0,
    take() {
      const { doc } = view.state;
      COMMANDS[direction](view);
      if (view.state.doc !== doc) for (const sequel of sequels) sequel(view, order.action);
    },
    show: () => view.hasFocus || view.focus(),
  };
}
