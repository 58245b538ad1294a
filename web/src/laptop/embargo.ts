/** Which value of the field `embargo` counts. `Embargoes.java` explains the rule. */
import type { Field } from "../text/edit/edit";
import type { History } from "../text/history/history";
import { millisIn } from "./embargo-time";

/** Says that somebody has typed half of a date. It is never the field's value. */
export const HALF_TYPED = "half typed";

/** It is unfinished while the latest change that counts is neither a time nor empty. */
export function embargoOf(history: History): {
  standing: Field | undefined;
  isUnfinished: boolean;
} {
  const noted = new Map<string, number>();
  for (const { author, value } of history.changesOf("embargo-note")) {
    const [, millis, id] = /^(\d{1,15}) (.*)$/s.exec(value) ?? [];
    if (author.user === "(embargo)" && id !== undefined)
      noted.set(id, Math.min(Number(millis), noted.get(id) ?? Infinity));
  }
  let standing: Field | undefined;
  let isUnfinished = false;
  for (const change of history.changesOf("embargo")) {
    const millis = noted.get(`${change.author.nonce}:${change.number}:${change.author.user}`);
    const [present, next] = [standing?.value ?? "", change.value];
    if (millis !== undefined && isShortened(present, next, millis)) continue;
    isUnfinished = !isTime(next) && next !== "";
    if (!isUnfinished || !(isTime(present) || next === HALF_TYPED)) standing = change;
  }
  return { standing, isUnfinished };
}

/** Whether `next` would let words out sooner than `present`, which only an editor may do. */
export function isShortened(present: string, next: string, nowMillis = Date.now()): boolean {
  const endOf = (value: string) => millisIn(value) ?? -Infinity;
  return endOf(present) > Math.max(endOf(next), nowMillis);
}

function isTime(value: string): boolean {
  return millisIn(value) !== undefined;
}
