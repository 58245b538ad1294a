import { timeIn } from "../laptop";

/** What a story's embargo field holds. Any laptop may have written anything there. */
export type Embargo =
  { kind: "none" } | { kind: "time"; date: Date } | { kind: "unreadable"; value: string };

export function readEmbargo(value: string): Embargo {
  if (value === "") return { kind: "none" };
  const date = timeIn(value);
  return date ? { kind: "time", date } : { kind: "unreadable", value };
}

export function spellTime(date: Date): string {
  return date.toISOString().replace(".000", "");
}

/** "UTC+5:30": this laptop's time zone on that date. */
export function zoneOf(date: Date): string {
  const minutes = -Math.round(date.getTimezoneOffset());
  if (minutes === 0) return "UTC";
  const rest = String(Math.abs(minutes) % 60).padStart(2, "0");
  const hours = Math.floor(Math.abs(minutes) / 60);
  return `UTC${minutes < 0 ? "−" : "+"}${hours}${rest === "00" ? "" : `:${rest}`}`;
}

/** "Thu, 1 May 2031, 08:00 UTC+2", in this browser's locale and time zone. */
export function zonedTime(date: Date): string {
  const parts = { weekday: "short", day: "numeric", month: "short", year: "numeric" } as const;
  const second = date.getSeconds() === 0 ? undefined : "2-digit";
  const clock = { hour: "2-digit", minute: "2-digit", second } as const;
  return `${date.toLocaleString([], { ...parts, ...clock })} ${zoneOf(date)}`;
}
