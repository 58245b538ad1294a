/** Which value of the field `embargo` counts. `Embargoes.java` explains the rule. */
import type { Field } from "../text/edit/edit";
import type { History } from "../text/history/history";
import { millisIn } from "./embargo-time";

/** Says that somebody has typed half of a date. It is never the field's value. */
export const HALF_TYPED = "half typed";
/** Takes that back, and says nothing of the embargo itself. */
export const GIVEN_UP = "given up";
const FOLLOWS = "follows ";

/** It is unfinished while the latest change that counts is neither a time nor empty. */
export function embargoOf(history: History): {
  standing: Field | undefined;
  isUnfinished: boolean;
} {
  const noted = new Map<string, number>();
  const conditions = conditionsIn(history);
  for (const { author, value } of history.changesOf("embargo-note")) {
    const [, millis, id] = /^(\d{1,15}) (.*)$/s.exec(value) ?? [];
    if (author.user === "(embargo)" && id !== undefined)
      noted.set(id, Math.min(Number(millis), noted.get(id) ?? Infinity));
  }
  let standing: Field | undefined;
  let [isNoTime, isHalfTyped] = [false, false];
  /** The last change that counted, and those after it. */
  let current = new Set<string>();
  for (const change of history.changesOf("embargo")) {
    const id = idOf(change.author, change.number);
    const [millis, follows] = [noted.get(id), conditions.get(id)];
    const isOvertaken = follows !== undefined && !current.has(follows);
    current.add(id);
    const [present, next] = [standing?.value ?? "", change.value];
    if (millis === undefined ? isOvertaken : isShortened(present, next, millis)) continue;
    current = new Set([id]);
    isHalfTyped = next === HALF_TYPED;
    if (isEmbargoMarker(change)) continue;
    isNoTime = !isTime(next) && next !== "";
    if (!isNoTime || !isTime(present)) standing = change;
  }
  return { standing, isUnfinished: isNoTime || isHalfTyped };
}

/** What each change that has a condition must follow. That is the next step of a script's write. */
function conditionsIn(history: History): Map<string, string> {
  const notes = history.changesOf("embargo-note").filter(({ value }) => value.startsWith(FOLLOWS));
  const writes = notes.length === 0 ? [] : history.changesOf("put");
  const steps = new Set(writes.map(({ author, number }) => idOf(author, number)));
  return new Map(
    notes
      .filter(({ author, number }) =>
        steps.has(idOf(author, history.transactionOf(author, number)?.from ?? number)),
      )
      .map(({ author, number, value }) => [idOf(author, number - 1), value.slice(FOLLOWS.length)]),
  );
}

function idOf(author: Field["author"], number: number): string {
  return `${author.nonce}:${number}:${author.user}`;
}

export function isEmbargoMarker({ name, value }: { name: string; value: string }): boolean {
  return name === "embargo" && (value === HALF_TYPED || value === GIVEN_UP);
}

/** Whether `next` would let words out sooner than `present`, which only an editor may do. */
export function isShortened(present: string, next: string, nowMillis = Date.now()): boolean {
  const endOf = (value: string) => millisIn(value) ?? -Infinity;
  return endOf(present) > Math.max(endOf(next), nowMillis);
}

function isTime(value: string): boolean {
  return millisIn(value) !== undefined;
}
