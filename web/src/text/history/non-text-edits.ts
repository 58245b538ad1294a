import { type Author, compareAuthors } from "../edit/author";
import type { Annotation, Field, SignOff } from "../edit/edit";

export type NonTextEdit = Field | SignOff | Annotation;

interface Setting {
  readonly field: Field;
  readonly lamport: number;
}

interface Settings {
  winner: Setting;
  readonly byAuthor: Map<Author, Setting[]>;
  /** Those that were on nobody's screen when they next set the field. The winner is one. */
  readonly unreplaced: Set<Setting>;
}

/**
 * One story's edits that are not text: field changes, sign-offs and annotations, kept whole.
 * Of two changes to a field, the one with the higher Lamport time wins, and then the higher id.
 */
export class NonTextEdits {
  readonly all: NonTextEdit[] = [];
  readonly annotations: Annotation[] = [];
  readonly #byStep = new Map<Author, Map<number, NonTextEdit>>();
  readonly #fields = new Map<string, Settings>();

  /** The edit that is this step. */
  at(author: Author, step: number): NonTextEdit | undefined {
    return this.#byStep.get(author)?.get(step);
  }

  add(edit: NonTextEdit, lamport: number): void {
    const byStep = this.#byStep.get(edit.author) ?? new Map<number, NonTextEdit>();
    this.#byStep.set(edit.author, byStep.set(edit.number, edit));
    this.all.push(edit);
    if (edit.kind === "annotation") this.annotations.push(edit);
    if (edit.kind !== "field") return;
    const setting = { field: edit, lamport };
    const settings: Settings = this.#fields.get(edit.name) ?? {
      winner: setting,
      byAuthor: new Map(),
      unreplaced: new Set(),
    };
    this.#fields.set(edit.name, settings);
    const replaced = replacedBy(edit, settings);
    if (replaced) settings.unreplaced.delete(replaced);
    settings.unreplaced.add(setting);
    const own = settings.byAuthor.get(edit.author) ?? [];
    own.push(setting);
    settings.byAuthor.set(edit.author, own);
    if (compare(setting, settings.winner) > 0) settings.winner = setting;
  }

  winner(name: string): Field | undefined {
    return this.#fields.get(name)?.winner.field;
  }

  changesByField(): Field[][] {
    return [...this.#fields.keys()].map((name) => this.changesOf(name));
  }

  changesOf(name: string): Field[] {
    return [...(this.#fields.get(name)?.byAuthor.values() ?? [])]
      .flat()
      .sort(compare)
      .map(({ field }) => field);
  }

  /** Changes that lost unseen, oldest first for each field. */
  lost(): Field[] {
    return [...this.#fields.values()].flatMap(({ winner, unreplaced }) =>
      [...unreplaced]
        .filter((setting) => setting !== winner)
        .sort(compare)
        .map(({ field }) => field),
    );
  }
}

/** What a change's author had on screen: their own last, or that of the one whom they name first. */
function replacedBy({ author, stamp }: Field, { byAuthor }: Settings): Setting | undefined {
  const own = byAuthor.get(author)?.at(-1);
  const rival = stamp?.saw[0];
  const seen = rival && lastUpTo(byAuthor.get(rival.author) ?? [], rival.number);
  return own && seen ? (compare(own, seen) > 0 ? own : seen) : (own ?? seen);
}

/** The last of one author's `settings` that is not after `step`. */
function lastUpTo(settings: readonly Setting[], step: number): Setting | undefined {
  let low = 0;
  for (let high = settings.length; low < high; ) {
    const middle = (low + high) >> 1;
    if ((settings[middle] as Setting).field.number <= step) low = middle + 1;
    else high = middle;
  }
  return settings[low - 1];
}

function compare(a: Setting, b: Setting): number {
  return (
    a.lamport - b.lamport ||
    compareAuthors(a.field.author, b.field.author) ||
    a.field.number - b.field.number
  );
}
