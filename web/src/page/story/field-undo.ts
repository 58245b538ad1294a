import type { FieldName, Section, Story } from "../../laptop";
import type { Skipped } from "../editor/partial-undo";
import type { Direction, UndoOrder, UndoStep } from "../editor/undo-order";

type Name = Exclude<FieldName, Section>;

/** Changes a field for the user, so that it can be undone. */
export type SetField = (name: Name, value: string) => void;

interface FieldStep {
  name: Name;
  from: string;
  to: string;
  action: number;
  /** How many changes colleagues had made to the field by then. */
  othersChanges: number;
}

/** The undo steps of the fields that are replaced whole. All that is typed at one visit is one step. */
export class FieldUndo {
  readonly #story: Story;
  readonly #order: UndoOrder;
  readonly #user: string;
  readonly #steps: Record<Direction, FieldStep[]> = { undo: [], redo: [] };
  #growing: FieldStep | undefined;

  constructor(story: Story, order: UndoOrder, user: string) {
    this.#user = user;
    this.#story = story;
    this.#order = order;
    order.include((direction) => this.#nextSteps(direction));
    addEventListener("focusout", () => {
      this.#growing = undefined;
    });
  }

  readonly setField: SetField = (name, to) => {
    const from = this.#story.field(name);
    this.#story.setField(name, to);
    const othersChanges = this.#othersChanges(name);
    if (
      this.#growing?.name !== name ||
      this.#growing.to !== from ||
      this.#growing.othersChanges !== othersChanges
    ) {
      this.#growing = { name, from, to, action: 0, othersChanges };
      this.#steps.undo.push(this.#growing);
    }
    Object.assign(this.#growing, { to, action: this.#order.action });
    this.#steps.redo = [];
  };

  /** Each field's last step. */
  #nextSteps(direction: Direction): UndoStep[] {
    const steps = this.#steps[direction].filter(({ from, to }) => from !== to);
    return [...new Map(steps.map((step) => [step.name, step])).values()].map((step) => ({
      action: step.action,
      take: () => this.#take(step, direction),
      show: () => document.querySelector<HTMLElement>(`.field [name=${step.name}]`)?.focus(),
    }));
  }

  #othersChanges(name: Name): number {
    return this.#story
      .fieldChanges((it) => it === name)
      .filter(({ set }) => set.author.user !== this.#user).length;
  }

  #take(step: FieldStep, direction: Direction): Skipped | undefined {
    const { name, from, to } = step;
    const reverse = { ...step, from: to, to: from, action: this.#order.action };
    this.#steps[direction] = this.#steps[direction].filter((each) => each !== step);
    this.#growing = undefined;
    // A colleague's later value is not the user's to undo, so the step is spent with no change.
    // That holds even if it is this value again.
    if (this.#story.field(name) !== to || this.#othersChanges(name) !== step.othersChanges)
      return { places: [to], isAll: true };
    this.#steps[direction === "undo" ? "redo" : "undo"].push(reverse);
    this.#story.setField(name, from);
    return undefined;
  }
}
