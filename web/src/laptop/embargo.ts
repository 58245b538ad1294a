/** Which value of the field `embargo` counts. `Embargoes.java` explains the rule. */
import type { Field } from "../text/edit/edit";
import type { History } from "../text/history/history";

const INSTANT = /^(\d{4}-\d\d-\d\d)T\d\d:\d\d:\d\d(\.\d{1,9})?(Z|[+-]\d\d:\d\d)$/;
const YEAR_10000_MILLIS = 253_402_300_800_000;

export function standingEmbargo(history: History): Field | undefined {
  const noted = new Map<string, number>();
  for (const { author, value } of history.changesOf("embargo-note")) {
    const [, millis, id] = /^(\d{1,15}) (.*)$/s.exec(value) ?? [];
    if (author.user === "(embargo)" && id !== undefined)
      noted.set(id, Math.min(Number(millis), noted.get(id) ?? Infinity));
  }
  let standing: Field | undefined;
  for (const change of history.changesOf("embargo")) {
    const millis = noted.get(`${change.author.nonce}:${change.number}:${change.author.user}`);
    if (millis === undefined || !isShortened(standing?.value ?? "", change.value, millis))
      standing = change;
  }
  return standing;
}

/** Whether `next` would let words out sooner than `present`, which only an editor may do. */
export function isShortened(present: string, next: string, nowMillis = Date.now()): boolean {
  const endOf = (value: string) => timeIn(value)?.getTime() ?? 0;
  return endOf(present) > Math.max(endOf(next), nowMillis);
}

/** Parses an instant. Undefined for any value that a node would not accept as a time. */
export function timeIn(value: string): Date | undefined {
  const day = INSTANT.exec(value)?.[1];
  const millis = Date.parse(value);
  if (!day || !(millis >= 0 && millis < YEAR_10000_MILLIS)) return undefined;
  // Browsers read 30 February as a day in March.
  return new Date(day).toISOString().startsWith(day) ? new Date(millis) : undefined;
}
