import { type FieldName, isSection } from "../laptop";
import { readEmbargo, zonedTime } from "./embargo";

export const FIELD_LABELS: Record<FieldName, string> = {
  slug: "Slug",
  headline: "Headline",
  byline: "Byline",
  dateline: "Dateline",
  urgency: "Urgency",
  embargo: "Embargo",
  note: "Note to editors",
};

export const FIELD_NAMES = Object.keys(FIELD_LABELS) as FieldName[];

/** The fields whose values are replaced whole. The headline and the note merge, like the body. */
export const REPLACED_FIELDS = FIELD_NAMES.filter((name) => !isSection(name));

/** IPTC's scale, on which 1 is the most urgent. */
export const URGENCIES = new Map([
  ["1", "1 · Flash"],
  ["2", "2 · Bulletin"],
  ["3", "3 · Urgent"],
  ["4", "4 · Priority"],
  ["5", "5 · Routine"],
  ["6", "6 · Feature"],
  ["7", "7 · Advance"],
  ["8", "8 · Background"],
  ["9", "9 · Deferred"],
]);

/** A field's value as a person would read it. */
export function inWords(name: FieldName, value: string): string {
  if (name === "urgency") return URGENCIES.get(value) ?? value;
  const embargo = name === "embargo" ? readEmbargo(value) : undefined;
  return embargo?.kind === "time" ? zonedTime(embargo.date) : value;
}
