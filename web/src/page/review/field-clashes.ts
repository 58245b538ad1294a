import type { FieldChange, Story } from "../../laptop";
import { FIELD_LABELS, REPLACED_FIELDS } from "../fields";
import type { ReviewAnnotations } from "./review-annotations";
import { groupBy, rangeOf } from "./steps";

export type ReplacedField = (typeof REPLACED_FIELDS)[number];

/** A field with values that were replaced by somebody unaware of them, and that no editor has checked. */
export interface FieldCard {
  readonly name: ReplacedField;
  readonly status: "unchecked" | "checked";
  /** Those values. A check lists them. */
  readonly lost: readonly FieldChange[];
  /** Each user's last value in the clash, on either side. Each key is a change, so there may be many. */
  readonly sides: readonly FieldChange[];
}

type Fields = Pick<Story, "fieldChanges" | "lostFieldValues" | "replica">;

/** O(all changes to fields). */
export function fieldCards(story: Fields, annotations: ReviewAnnotations): FieldCard[] {
  const byName = groupBy(
    story.fieldChanges((name) => name in FIELD_LABELS),
    ({ name }) => name,
  );
  const concurrent = groupBy(story.lostFieldValues(), ({ name }) => name);
  const statusOf = ({ set }: FieldChange) => annotations.statusOf([rangeOf(set)]);
  const isOpen = (change: FieldChange) => statusOf(change) !== "cleared";
  return REPLACED_FIELDS.flatMap((name) => {
    const changes = byName.get(name) ?? [];
    const byStep = new Map(changes.map((each) => [keyOf(each), each]));
    const lost = (concurrent.get(name) ?? []).filter(isOpen);
    const lastLost = lastOfEachUser(lost);
    const rivals = changes.filter(({ set }) =>
      lastLost.some((each) => story.replica.wereUnaware(set, each.set)),
    );
    for (const change of changes) {
      for (const { author, from } of annotations.claimOn(rangeOf(change.set))?.ranges ?? []) {
        const unseen = byStep.get(`${author.key} ${from}`);
        if (!unseen || !isOpen(unseen)) continue;
        lost.push(unseen);
        rivals.push(change);
      }
    }
    if (lost.length === 0) return [];
    const status = lost.every((each) => statusOf(each) === "checked") ? "checked" : "unchecked";
    const inClash = new Set(lost.concat(rivals).map(keyOf));
    const sides = lastOfEachUser(changes.filter((each) => inClash.has(keyOf(each)))).map(
      // Whoever won may have typed on, with no more of the other's keys to meet.
      (side) =>
        changes.findLast(
          ({ set, value }) =>
            set.author === side.set.author && side.value && value.startsWith(side.value),
        ) ?? side,
    );
    return { name, status, lost, sides };
  });
}

function keyOf({ set }: FieldChange): string {
  return `${set.author.key} ${set.step}`;
}

function lastOfEachUser(changes: readonly FieldChange[]): FieldChange[] {
  return [...new Map(changes.map((change) => [change.set.author.user, change])).values()];
}
