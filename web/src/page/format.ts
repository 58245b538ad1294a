import { RIGHT_TO_LEFT } from "./writing-systems";

/** "1,204". By hand, because the first use of `Intl` would hold up the opening of every story. */
export function figure(value: number): string {
  return String(value).replace(/(?<!\..*)\B(?=(\d{3})+\b)/g, ",");
}

/** "1 edit", "1,204 edits". */
export function count(value: number, noun: string): string {
  return `${figure(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/** "this, that and the other". */
export function listed(things: readonly string[]): string {
  return new Intl.ListFormat("en-GB").format(things);
}

/** "ana and ben", or "ana, ben and 12 others". */
export function names(users: readonly string[]): string {
  return listed(
    users.length <= 3 ? users : [...users.slice(0, 2), count(users.length - 2, "other")],
  );
}

/** A machine's reason, such as "its storage is full", as a sentence. */
export function sentence(reason: string): string {
  return `${reason.charAt(0).toUpperCase()}${reason.slice(1).replace(/\.$/, "")}.`;
}

/** The time, with the date unless it is today. */
export function moment(millis: number): string {
  const date = new Date(millis);
  // The time comes from another laptop, which may claim anything.
  if (Number.isNaN(date.getTime())) return "";
  const isToday = date.toDateString() === new Date().toDateString();
  return date.toLocaleString([], { dateStyle: isToday ? undefined : "medium", timeStyle: "short" });
}

/** A user's words within a sentence of the page's. Right-to-left ones are isolated, or the two would mix. */
export function quoted(words: string): string {
  return RIGHT_TO_LEFT.test(words) ? `“\u2068${words}\u2069”` : `“${words}”`;
}
