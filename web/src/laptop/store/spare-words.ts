/** Puts the edits of spare writes into words, from which a person could make them again. */
import { type Edit, MARK_FIELD, type Replica } from "../../text";
import { decodeComment } from "../comment-codec";
import type { SparePassage, SpareWrite } from "./storage";
import { readableEdits } from "./stored-batches";

/** A passage has this many UTF-16 units on each side of an edit. */
const REACH = 200;
/** Of one spare write. Only a replace-all or a script edits more places in so short a time. */
const MAX_PASSAGES = 50;

/** How the text now reads around the edits that `user` made in `batches`. */
export function passagesAround(
  batches: readonly Uint8Array[],
  user: string,
  replica: Replica,
): SparePassage[] {
  const passages: SparePassage[] = [];
  const own = batches.flatMap(readableEdits).filter(({ author }) => author.user === user);
  for (const edit of own.slice(-MAX_PASSAGES)) {
    const aim =
      edit.kind === "insert"
        ? replica.rangeOf(edit, edit)
        : edit.kind === "delete" && replica.aimOf(edit);
    if (!aim) continue;
    const { section, from: at } = aim;
    const edge = (position: number) => {
      const inside = Math.max(0, Math.min(position, replica.lengthOf(section)));
      return replica.positionOf(replica.caretAt(inside, section), section);
    };
    passages.push({
      section,
      at,
      text: replica.textOf(section, edge(at - REACH), edge(at + REACH)),
    });
  }
  return latestOfEachPlace(passages);
}

/** One writer's spare writes, as the text of a file. */
export function wordsOf(writes: readonly SpareWrite[]): string {
  const tallies = writes.at(-1)?.header.tallies ?? {};
  const typed = writes
    .flatMap(({ batches }) => batches.flatMap(readableEdits))
    .filter(({ author, end }) => end > (tallies[author.nonce]?.acknowledged ?? Infinity));
  const parts: { title: string; text: string }[] = [];
  for (const [i, edit] of typed.entries()) {
    const [before, last] = [typed[i - 1], parts.at(-1)];
    const part = describe(edit);
    if (part && last && before && goesOn(before, edit)) last.text += part.text;
    else if (part) parts.push(part);
  }
  for (const { section, text } of latestOfEachPlace(writes.flatMap((it) => it.passages ?? [])))
    parts.push({ title: `After those edits, this part of the ${section} read`, text });
  return parts.map(({ title, text }) => (text ? `${title}:\n${text}` : `${title}.`)).join("\n\n");
}

function describe(edit: Edit): { title: string; text: string } | undefined {
  switch (edit.kind) {
    case "insert":
      return { title: "Typed", text: edit.text };
    case "delete":
      return { title: "Deleted some text", text: "" };
    case "field":
      return edit.name === MARK_FIELD
        ? { title: "Formatted some text", text: "" }
        : { title: `${edit.value ? "Set" : "Cleared"} the field ${edit.name}`, text: edit.value };
    case "annotation": {
      const event = decodeComment(edit.body);
      return event && "text" in event
        ? { title: "Commented or suggested", text: event.text }
        : undefined;
    }
    case "sign-off":
      return undefined;
  }
}

function goesOn(before: Edit, edit: Edit): boolean {
  if (before.kind !== edit.kind) return false;
  if (edit.kind !== "insert") return edit.kind === "delete";
  const { parent, side } = edit;
  return side === "right" && parent?.author === before.author && parent.number === before.end - 1;
}

function latestOfEachPlace(passages: readonly SparePassage[]): SparePassage[] {
  const latest: SparePassage[] = [];
  for (const passage of passages.toReversed()) {
    const isShown = latest.some(
      ({ section, at }) => section === passage.section && Math.abs(at - passage.at) < REACH / 2,
    );
    if (!isShown) latest.unshift(passage);
  }
  return latest;
}
