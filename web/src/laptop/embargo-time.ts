/** The one grammar of an embargo's value. `EmbargoTime.java` is its twin. */

const SPELLING =
  /^(-?\d{4}|[+-]0?\d{5,9})-(\d\d)-(\d\d)T(\d\d:\d\d:\d\d)(?:\.(\d{0,9}))?(?:Z|([+-])(\d\d:\d\d(?::\d\d)?))$/i;
const DAY_MILLIS = 86_400_000;
const MAX_OFFSET_MILLIS = 18 * 3_600_000;
const FOUR_CENTURIES_MILLIS = 146_097 * DAY_MILLIS;
const LAST_MILLIS = 8_640_000_000_000_000;
const YEAR_10000_MILLIS = 253_402_300_800_000;

export const EMBARGO_TIME_RULE = "the embargo is a time such as 2031-05-01T06:00:00Z";

/** The time that a stored value stands for. Browsers' own parsers differ from the nodes', and from each other. */
export function millisIn(value: string): number | undefined {
  const [, year, month, day, clock = "", fraction = "", sign, offset = "00:00"] =
    SPELLING.exec(value) ?? [];
  if (year === undefined || Object.is(Number(year), -0)) return undefined;
  const isMidnight = clock === "24:00:00" && Number(fraction) === 0;
  const timeOfDay = isMidnight ? DAY_MILLIS : clockMillis(clock.replace("23:59:60", "23:59:59"));
  const millis =
    dayMillis(Number(year), Number(month) - 1, Number(day)) +
    timeOfDay +
    Number(fraction.padEnd(3, "0").slice(0, 3)) +
    clockMillis(offset) * (sign === "-" ? 1 : -1);
  if (Number.isNaN(millis) || clockMillis(offset) > MAX_OFFSET_MILLIS) return undefined;
  return Math.max(-LAST_MILLIS, Math.min(millis, LAST_MILLIS));
}

/** Undefined for any value that a sign-off could not carry. Its years are 1970 to 9999. */
export function timeIn(value: string): Date | undefined {
  const millis = millisIn(value) ?? -1;
  return millis >= 0 && millis < YEAR_10000_MILLIS ? new Date(millis) : undefined;
}

/** NaN if there is no such day. The calendar repeats every 400 years. */
function dayMillis(year: number, month: number, day: number): number {
  const cycles = Math.floor(year / 400) - 5;
  const date = new Date(Date.UTC(year - 400 * cycles, month, day));
  return date.getUTCMonth() === month ? date.getTime() + cycles * FOUR_CENTURIES_MILLIS : NaN;
}

/** NaN if no clock shows that. */
function clockMillis(clock: string): number {
  const [hours = 0, minutes = 0, seconds = 0] = clock.split(":").map(Number);
  if (hours > 23 || minutes > 59 || seconds > 59) return NaN;
  return ((hours * 60 + minutes) * 60 + seconds) * 1_000;
}
