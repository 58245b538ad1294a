import type { Story } from "../../laptop";
import { FIELD_LABELS, FIELD_NAMES, subjectsOf } from "../fields";

/** By name, with one for each subject. A missing one is empty. */
type Fields = Record<string, string | undefined>;

const SINGLE_FIELDS = [...FIELD_NAMES, "desk", "language"] as const;
const MAX_SUBJECTS = 50;

/** All that a sign-off sends besides the body. The node's `WireFingerprint` has the same list. */
export const SENT_FIELDS = [...SINGLE_FIELDS, "subjects"] as const;
export const SENT_LABELS = { ...FIELD_LABELS, subjects: "Subjects" };

export function sentFieldsOf(story: Story): Record<string, string> {
  return Object.fromEntries([
    ...SINGLE_FIELDS.map((name) => [name, story.field(name)]),
    ...subjectsOf(story).map((code) => [`subject:${code}`, code]),
  ]);
}

/** The subjects are given by their codes. */
export function sentValue(fields: Fields, name: (typeof SENT_FIELDS)[number]): string {
  if (name !== "subjects") return fields[name] ?? "";
  return Object.entries(fields)
    .flatMap(([key, value]) => (value && /^subject:(\d{8})$/.exec(key)?.[1]) || [])
    .sort()
    .slice(0, MAX_SUBJECTS)
    .join(", ");
}

export function areSameFields(one: Fields, other: Fields): boolean {
  return SENT_FIELDS.every((name) => sentValue(one, name) === sentValue(other, name));
}
