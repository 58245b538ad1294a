import { type FieldName, isSection, type Story } from "../laptop";
import { readEmbargo, zonedTime } from "./embargo";

const HEADER_LABELS: Record<FieldName, string> = {
  slug: "Slug",
  headline: "Headline",
  byline: "Byline",
  dateline: "Dateline",
  urgency: "Urgency",
  embargo: "Embargo",
  note: "Note to editors",
};

export const FIELD_NAMES = Object.keys(HEADER_LABELS) as FieldName[];

/** These say whose work a story is, and which customers get it. */
export const ROUTING_FIELDS = ["desk", "assignee", "language"] as const;

export type LabelledField = FieldName | (typeof ROUTING_FIELDS)[number];

export const FIELD_LABELS: Record<LabelledField, string> = {
  ...HEADER_LABELS,
  desk: "Desk",
  assignee: "Assignee",
  language: "Language",
};

/** The fields whose values are replaced whole. The headline and the note merge, like the body. */
export const REPLACED_FIELDS = [
  ...FIELD_NAMES.filter((name) => !isSection(name)),
  ...ROUTING_FIELDS,
];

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
export function inWords(name: string, value: string): string {
  if (name === "urgency") return URGENCIES.get(value) ?? value;
  const embargo = name === "embargo" ? readEmbargo(value) : undefined;
  return embargo?.kind === "time" ? zonedTime(embargo.date) : value;
}

/** The codes of a story's subjects. */
export function subjectsOf(story: Story): string[] {
  const changes = story.fieldChanges((name) => name.startsWith("subject:"));
  const codes = new Set(changes.map(({ name }) => name.slice("subject:".length)));
  return [...codes].filter((code) => story.field(`subject:${code}`) !== "");
}
