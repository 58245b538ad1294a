const NUMBERS = new Intl.NumberFormat("en");
const LISTS = new Intl.ListFormat("en-GB");
const CLOCK = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const CALENDAR = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export function figure(value: number): string {
  return NUMBERS.format(value);
}

/** "1 edit", "1,204 edits". */
export function count(value: number, noun: string): string {
  return `${figure(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/** "this, that and the other". */
export function listed(things: readonly string[]): string {
  return LISTS.format(things);
}

/** "ana and ben", or "ana, ben and 12 others". */
export function names(users: readonly string[]): string {
  return listed(
    users.length <= 3 ? users : [...users.slice(0, 2), count(users.length - 2, "other")],
  );
}

/** The time, with the date unless it is today. */
export function moment(millis: number): string {
  const date = new Date(millis);
  // The time comes from another laptop, which may claim anything.
  if (Number.isNaN(date.getTime())) return "";
  return (date.toDateString() === new Date().toDateString() ? CLOCK : CALENDAR).format(date);
}
