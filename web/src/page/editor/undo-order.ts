import { invertedEffects } from "@codemirror/commands";
import { type Extension, Prec, StateEffect } from "@codemirror/state";
import { EditorView, keymap, runScopeHandlers } from "@codemirror/view";
import type { Section, Story } from "../../laptop";
import { listed, quoted } from "../format";
import type { Notices } from "../notices";
import { shortened } from "../review/tracked-passage";
import type { SectionViews } from "./editor";
import { moments } from "./moments";
import { PartialUndo, type Skipped } from "./partial-undo";
import { type Direction, isEdit, nextReversal, reversesNothing } from "./undo";

export type { Direction };

/** What one text or field would do at an undo or a redo. */
export interface UndoStep {
  /** The action that it reverses. A later one has a higher number. */
  action: number;
  /** Says what it has left as it was, since a colleague has changed that. */
  // biome-ignore lint/suspicious/noConfusingVoidType: most steps can skip nothing
  take(): Skipped | void;
  /** Puts the focus where it was taken. */
  show(): void;
  isSuggestion?: true;
}

const MAX_QUOTED = 3;
const QUOTE_LENGTH = 40;
const DIRECTIONS: Record<string, Direction> = { historyUndo: "undo", historyRedo: "redo" };
const partOf = StateEffect.define<number>();

/**
 * Undo takes back the user's last action, whole, wherever on the page it was. Each text and the
 * fields keep their own steps, numbered by action, and this takes those with the highest number.
 * An action is all that one event's handler changes, and an undo is an action too.
 */
export class UndoOrder {
  readonly #story: Story;
  readonly #views: () => SectionViews;
  readonly #notices: Pick<Notices, "tell" | "set">;
  readonly #rule: PartialUndo;
  readonly #otherSteps: ((direction: Direction) => UndoStep[])[] = [];
  #action = 0;
  /** Is asked before a step that would change the story itself. If it refuses, it tells the user why. */
  refusesChange = () => false;

  /** @param views is not called before the editors are mounted */
  constructor(story: Story, views: () => SectionViews, notices: Pick<Notices, "tell" | "set">) {
    this.#story = story;
    this.#views = views;
    this.#notices = notices;
    this.#rule = new PartialUndo(story);
  }

  /** For each of the story's editors. */
  extensionFor(text: Story): Extension {
    return [
      invertedEffects.of((transaction) => (isEdit(transaction) ? [partOf.of(this.action)] : [])),
      moments(text),
      this.#rule.extensionFor(text),
      keymap.of([
        { key: "Mod-z", run: () => this.reverse("undo"), scope: "editor page" },
        { key: "Mod-Shift-z", run: () => this.reverse("redo"), scope: "editor page" },
        { key: "Ctrl-y", run: () => this.reverse("redo"), scope: "editor page" },
      ]),
      // CodeMirror would answer the browser's menu by itself, with the whole step.
      Prec.high(
        EditorView.domEventHandlers({
          beforeinput: ({ inputType }, view) => {
            const direction = DIRECTIONS[inputType];
            return !!direction && (!view.hasFocus || this.reverse(direction));
          },
        }),
      ),
    ];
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
      ...Object.entries(this.#views()).flatMap(
        ([section, view]) => this.#nextStep(section as Section, view, direction) ?? [],
      ),
      ...this.#otherSteps.flatMap((nextSteps) => nextSteps(direction)),
    ];
    const last = Math.max(...steps.map(({ action }) => action));
    const parts = steps.filter(({ action }) => action === last);
    if (parts.some(({ isSuggestion }) => !isSuggestion) && this.refusesChange()) return true;
    const skipped: Skipped[] = [];
    const takeAll = () => {
      for (const part of parts) skipped.push(...[part.take() ?? []].flat());
    };
    if (parts.length > 1) this.#story.transact(takeAll);
    else takeAll();
    parts[0]?.show();
    this.#report(direction, skipped, skipped.filter(({ isAll }) => isAll).length === parts.length);
    return true;
  }

  /** CodeMirror does not show its history, so the command is first run with nothing dispatched. */
  #nextStep(section: Section, view: EditorView, direction: Direction): UndoStep | undefined {
    const next = nextReversal(view.state, direction).at(-1);
    if (!next || reversesNothing(next)) return undefined;
    const { effects } = next;
    const actions = effects.flatMap((effect) => (effect.is(partOf) ? [effect.value] : []));
    if (actions.length === 0) return undefined;
    return {
      action: Math.max(...actions),
      take: () => {
        for (const empty of nextReversal(view.state, direction).slice(0, -1)) view.dispatch(empty);
        const whole = nextReversal(view.state, direction).at(-1);
        if (!whole) return undefined;
        const { transaction, skipped } = this.#rule.fitted(this.#story.section(section), whole);
        view.dispatch(transaction);
        return skipped;
      },
      show: () => view.hasFocus || view.focus(),
    };
  }

  #report(direction: Direction, skipped: readonly Skipped[], isAll: boolean): void {
    this.#notices.set("undo", undefined);
    if (skipped.length === 0) return;
    const done = direction === "undo" ? "undone" : "redone";
    const places = [...new Set(skipped.flatMap(({ places }) => places).filter(Boolean))];
    const quotes = places
      .slice(0, MAX_QUOTED)
      .map((words) => quoted(shortened(words.replace(/\s+/g, " "), QUOTE_LENGTH)));
    const what = listed(quotes.concat(places.length > MAX_QUOTED ? "more" : []));
    this.#notices.tell(
      "undo",
      isAll ? `That edit was not ${done}.` : `Only a part was ${done}.`,
      places.length > 0
        ? `A colleague has since changed, deleted or built on ${what}.`
        : "A colleague has since changed or deleted what it touched.",
    );
  }
}
