import { type Field, type FieldChange, MARK_FIELD, type Story } from "../../laptop";
import type { ReviewAnnotations } from "./review-annotations";
import type { Range } from "./sentences";
import { groupBy, rangeOf, stepOf } from "./steps";

/** A mark is compared with at most so many others on the same words, or a flood of them would stop the page. */
const MAX_RIVALS = 32;
const GIVES_ADDRESS = /^link [^-]/;

/** Words that were given different addresses by people unaware of each other, which no editor has checked. */
export interface LinkCard extends Range {
  readonly status: "unchecked" | "checked";
  /** The value of each is its address. */
  readonly sides: readonly FieldChange[];
}

/** Finds the cards on links. It costs O(links) whenever a link is added, and otherwise O(clashes). */
export class LinkClashes {
  readonly #story: Story;
  #edits: readonly unknown[] = [];
  #editsRead = 0;
  #links: Field[] = [];
  #pairs: Field[][] = [];
  #changes = new Map<string, FieldChange>();

  constructor(story: Story) {
    this.#story = story;
  }

  cards(annotations: ReviewAnnotations): LinkCard[] {
    this.#read();
    const statusOf = (sides: FieldChange[]) =>
      annotations.statusOf(sides.map(({ set }) => rangeOf(set)));
    const open = this.#pairs.flatMap((pair) => {
      const marks = pair.flatMap((edit) => this.#placed(edit));
      const from = Math.max(...marks.map((mark) => mark.from));
      const to = Math.min(...marks.map((mark) => mark.to));
      const sides = pair.flatMap(
        ({ author, number }) => this.#changes.get(`${author.key} ${number}`) ?? [],
      );
      return from < to && statusOf(sides) !== "cleared" ? { from, to, sides } : [];
    });
    return [...groupBy(open, ({ from, to }) => `${from} ${to}`).values()].map((group) => {
      const sides = [...new Set(group.flatMap((each) => each.sides))];
      return {
        ...(group[0] as Range),
        sides,
        status: statusOf(sides) === "checked" ? "checked" : "unchecked",
      };
    });
  }

  #placed(edit: Field) {
    const effect = this.#story.formatting.effectOf(edit);
    return effect ? [{ ...effect, edit }] : [];
  }

  #read(): void {
    const { replica } = this.#story;
    const edits = replica.history.nonTextEdits;
    // A rebase replaces the history.
    if (edits !== this.#edits)
      [this.#edits, this.#editsRead, this.#links, this.#pairs] = [edits, 0, [], []];
    const known = this.#links.length;
    for (const edit of edits.slice(this.#editsRead))
      if (edit.kind === "field" && edit.name === MARK_FIELD && GIVES_ADDRESS.test(edit.value))
        this.#links.push(edit);
    this.#editsRead = edits.length;
    if (this.#links.length === known) return;

    const step = ({ author, number }: Field) => stepOf(replica, author, number);
    const marks = this.#links.flatMap((edit) => this.#placed(edit)).sort((a, b) => a.from - b.from);
    let rivals: typeof marks = [];
    this.#pairs = [];
    for (const mark of marks) {
      rivals = rivals.filter(({ to }) => to > mark.from).slice(-MAX_RIVALS);
      for (const { edit, value } of rivals)
        if (value !== mark.value && replica.wereUnaware(step(edit), step(mark.edit)))
          this.#pairs.push([edit, mark.edit]);
      rivals.push(mark);
    }
    const changes =
      this.#pairs.length > 0 ? this.#story.fieldChanges((name) => name === MARK_FIELD) : [];
    this.#changes = new Map(
      changes.map((each) => [
        `${each.set.author.key} ${each.set.step}`,
        { ...each, value: each.value.split(" ")[1] ?? "" },
      ]),
    );
  }
}
