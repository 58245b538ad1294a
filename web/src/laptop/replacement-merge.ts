import {
  type Author,
  type Caret,
  type Edit,
  type Id,
  type Replica,
  SECTIONS,
  type SectionChange,
  slice,
  type Version,
} from "../text";
import {
  type Character,
  charactersOf,
  differenceOf,
  firstDifference,
  Rebase,
  type RemadeSplice,
  type Remaker,
  remadeSplice,
} from "./rebase";
import type { RebaseRecord, Successor } from "./rebase-record";
import { spellId } from "./spelled-id";
import { editsIn, Withdrawal } from "./withdrawal";

/**
 * Has a replica take over a log that rebases have replaced, whichever tabs made them. They lacked the
 * keys that this tab had yet to store, and may have withdrawn the steps that those build on.
 *
 * The result has all of the new log, and none of the withdrawn steps. A key that built on one is made
 * again beside what the records say stands for it. It costs O(story).
 */
export class ReplacementMerge {
  /** What turned the old text into the new one. */
  readonly changes: SectionChange[] = [];
  /** The log's edits that were new, but for the copies. */
  readonly shown: Edit[] = [];
  /** For some authors, the step from which the replica's were taken out. */
  readonly withdrawn: Version;
  readonly #records: RebaseRecord[];

  /**
   * @param log a replica of the new log, which this uses up
   * @param records of the rebases that `replica` has missed, in their order
   */
  constructor(replica: Replica, log: Replica, records: readonly RebaseRecord[], remaker: Remaker) {
    this.#records = [...records];
    const forks = [
      ...records.flatMap((record) => stepsOf(record, replica)),
      ...forksFrom(log, replica, remaker.unacknowledged),
    ];
    const rebase = new Rebase(replica, forks, remaker);
    this.withdrawn = rebase.withdrawn;
    const copied = new Map(
      records.flatMap(({ withdrawn }) => withdrawn).map(({ author, end }) => [author, end]),
    );
    const isLate = (step: Id) =>
      rebase.isWithdrawn(step) && step.number >= (copied.get(step.author) ?? 0);
    const aware = this.#withNewsOf(log, replica);
    for (const edit of editsIn(replica)) {
      const end = Math.min(edit.end, this.withdrawn.get(edit.author) ?? Infinity);
      if (edit.number < end) log.apply(slice(edit, edit.number, end));
    }
    const before = rebase.without(isLate);
    const splices = SECTIONS.flatMap((section) =>
      this.#translate(differenceOf(before, replica, section, isLate), before, log),
    );
    this.#records.push(rebase.remake(aware, log, splices, isLate, (caret) => this.follow(caret)));
    this.#findChanges(replica, log);
    replica.become(log);
  }

  /** The same place in the text, for a caret from before the merge. */
  follow({ left }: Caret): Successor {
    const start: Successor = { left, isCopy: true };
    // A twin's character may have the id of one that was withdrawn.
    const isWithdrawn = left && left.number >= (this.withdrawn.get(left.author) ?? Infinity);
    return isWithdrawn
      ? this.#records.reduce((moved, record) => record.follow(moved), start)
      : start;
  }

  /** A copy of `replica` with what the late keys were unaware of. */
  #withNewsOf(log: Replica, replica: Replica): Replica {
    const aware = new Withdrawal(editsIn(replica), new Map()).remainder();
    const apart = new Map<Author, number>(this.withdrawn);
    for (const { successor } of this.#records) apart.set(successor, 0);
    for (const edit of editsIn(new Withdrawal(editsIn(log), apart).remainder())) {
      const result = aware.apply(edit);
      if (result.kind === "applied") this.shown.push(result.edit);
    }
    return aware;
  }

  /** The same changes to one section, at their places in `log`. */
  #translate(splices: readonly RemadeSplice[], before: Replica, log: Replica): RemadeSplice[] {
    const section = splices[0]?.section;
    if (!section) return [];
    const inserts = new Map<number, Character[]>();
    const deletes = new Set<string>();
    for (const { at, deleted, originals } of splices) {
      const place = log.positionOf(this.follow(before.caretAt(at, section)), section) ?? 0;
      inserts.set(place, [...(inserts.get(place) ?? []), ...originals]);
      for (const { author, from, to } of before.idsBetween(at, at + deleted, section)) {
        for (let number = from; number < to; number++)
          deletes.add(this.#copyOf({ author, number }));
      }
    }
    const translated: RemadeSplice[] = [];
    let at = 0;
    const change = (deleted: number) => {
      const originals = inserts.get(at) ?? [];
      const last = translated.at(-1);
      if (last && originals.length === 0 && last.at + last.deleted === at)
        translated[translated.length - 1] = { ...last, deleted: last.deleted + deleted };
      else if (originals.length > 0 || deleted > 0)
        translated.push(remadeSplice(section, at, deleted, originals));
    };
    for (const character of charactersOf(log, section)) {
      change(deletes.size > 0 && deletes.has(spellId(character)) ? character.text.length : 0);
      at += character.text.length;
    }
    change(0);
    return translated;
  }

  #findChanges(replica: Replica, log: Replica): void {
    for (const section of SECTIONS) {
      const text = log.textOf(section);
      if (text === replica.textOf(section)) continue;
      let [at, deleted] = [0, 0];
      const replaceUpTo = (position: number) => {
        if (deleted > 0 || position > at)
          this.changes.push({ section, at, deleted, inserted: text.slice(at, position) });
        deleted = 0;
      };
      for (const character of charactersOf(replica, section)) {
        const start = this.#startIn(log, character);
        if (start < at) {
          deleted += character.text.length;
        } else {
          replaceUpTo(start);
          at = start + character.text.length;
        }
      }
      replaceUpTo(text.length);
    }
  }

  /** Where `log` shows a character or its copy, or -1. */
  #startIn(log: Replica, character: Character): number {
    const { left, isCopy } = this.follow({ left: character });
    const place = isCopy && left && log.placeAfter(left);
    const shown = place && log.caretAt(place.position, place.section).left;
    const isShown = shown && shown.author === left.author && shown.number === left.number;
    return isShown ? place.position - character.text.length : -1;
  }

  #copyOf(character: Id): string {
    const { left, isCopy } = this.follow({ left: character });
    return isCopy && left ? spellId(left) : "";
  }
}

/** The unacknowledged steps of `replica` at which `log` has other content. */
export function forksFrom(log: Replica, replica: Replica, unacknowledged: Version): Id[] {
  return replica.history
    .lacking((author) => unacknowledged.get(author) ?? Infinity, Infinity)
    .flatMap((edit) => firstDifference(edit, log.history) ?? []);
}

/** The steps that a rebase withdrew, of each author for whom `replica` has those and not a twin's. */
export function stepsOf({ withdrawn }: RebaseRecord, { history }: Replica): Id[] {
  const twins = new Set(
    withdrawn.filter((edit) => firstDifference(edit, history)).map(({ author }) => author),
  );
  return withdrawn.filter(({ author }) => !twins.has(author));
}
