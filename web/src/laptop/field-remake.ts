import { type Author, type Field, type History, type Id, MARK_FIELD, type Replica } from "../text";
import { isHandIn, STATE_FIELD, standingHandIns, takeBack } from "./story-state";

/**
 * Which withdrawn changes to fields a rebase makes again, and how: the twin of Java's
 * `FieldRemake`.
 *
 * Of each field it is the last withdrawn change. Its copy replaces only a value
 * that it had seen. Any other value stands, and the copy is kept as one that lost to it, which the
 * review shows in a card. It costs O(n log n) in the story's edits that are not text.
 */
export class FieldRemake {
  /** These had seen the value that is left. Hand-ins come last, so that none is undone by another. */
  readonly replacing: Field[] = [];
  readonly #losing: Field[] = [];

  constructor(history: History, isWithdrawn: (step: Id) => boolean) {
    const arrivals = new Map(history.nonTextEdits.map((edit, index) => [edit, index]));
    const arrivalOf = (change: Field) => arrivals.get(change) as number;
    for (const changes of history.changesByField()) {
      if (changes[0]?.name === MARK_FIELD) continue;
      if (changes[0]?.name === STATE_FIELD) {
        // Each takes back only the hand-in that it names, so none replaces another.
        for (const it of changes) if (isWithdrawn(it) && !isHandIn(it)) this.replacing.push(it);
        // But any change ends its own author's last hand-in, and a copy has another author.
        const before = new Map<Author, Field>();
        for (const it of changes) {
          const last = before.get(it.author);
          if (last && isHandIn(last) && !isWithdrawn(last) && isWithdrawn(it))
            this.replacing.push({ ...it, value: takeBack(last) });
          before.set(it.author, it);
        }
        continue;
      }
      const last = changes.findLast(isWithdrawn);
      if (!last) continue;
      const seen = changes
        .slice(0, changes.indexOf(last))
        .filter((change) => arrivalOf(change) < arrivalOf(last));
      const left = changes.findLast((change) => !isWithdrawn(change));
      // The one that is left may be a copy of one that was seen.
      const isSeen = ({ author, value }: Field) =>
        seen.some((change) => change.author.user === author.user && change.value === value);
      (!left || isSeen(left) ? this.replacing : this.#losing).push(last);
    }
    this.replacing.push(...standingHandIns(history).filter(isWithdrawn));
  }

  get losingSteps(): number {
    return this.#losing.length;
  }

  /** Before any other stamped edit of `author`'s, whose Lamport time would carry them past a rival. */
  writeLosing(into: Replica, author: Author, epochSeconds: number): void {
    for (const { name, value } of this.#losing)
      into.setFieldUnaware(author, name, value, epochSeconds);
  }
}
