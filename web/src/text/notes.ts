import { compareAuthors } from "./author";
import type { Field, SignOff } from "./edit";

/**
 * One story's edits that are not text: field changes and sign-offs. They are few, and kept whole.
 * Of two changes to a field, the one with the higher Lamport time wins, and then the higher id.
 */
export class Notes {
  readonly all: (Field | SignOff)[] = [];
  readonly #winners = new Map<string, { field: Field; lamport: number }>();

  add(edit: Field | SignOff, lamport: number): void {
    this.all.push(edit);
    if (edit.kind !== "field") return;
    const rival = this.#winners.get(edit.name);
    // An author's steps come in order, so the newcomer wins a tie with its own author.
    if (
      !rival ||
      (lamport - rival.lamport || compareAuthors(edit.author, rival.field.author)) >= 0
    ) {
      this.#winners.set(edit.name, { field: edit, lamport });
    }
  }

  winner(name: string): Field | undefined {
    return this.#winners.get(name)?.field;
  }
}
