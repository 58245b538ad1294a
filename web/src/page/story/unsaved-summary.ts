import { type AttributedText, decodeComment, isSection, type Story } from "../../laptop";
import { FIELD_LABELS, FIELD_NAMES, ROUTING_FIELDS } from "../fields";

const CONTEXT_LENGTH = 40;

interface Passage {
  verb: "Typed" | "Deleted";
  at: number;
  end: number;
  text: string;
}

/** The unsaved edits in words, a paragraph each, by which a person could make them again. */
export function describeUnsavedEdits(story: Story): string[] {
  const fields = [...FIELD_NAMES, ...ROUTING_FIELDS].flatMap((name) => {
    if (isSection(name)) return describeText(story.section(name), ` in the ${name},`);
    const change = story.fieldChange(name);
    const isUnsaved = change && change.set.step >= story.firstUnsaved(change.set.author);
    return isUnsaved ? `${FIELD_LABELS[name]} set to:\n${change.value}` : [];
  });
  return fields.concat(describeText(story, ""), describeComments(story));
}

function describeComments(story: Story): string[] {
  return story.annotations.flatMap(({ author, number, body }) => {
    const event = number >= story.firstUnsaved(author) && decodeComment(body);
    if (!event || !("text" in event)) return [];
    if (event.kind !== "reply" && event.replaces) {
      const quote = event.passage?.quote ?? "";
      return `Suggested that “${quote}” should read:\n${quote.slice(0, event.replaces.from)}${event.text}${quote.slice(event.replaces.to)}`;
    }
    if (event.text === "") return [];
    if (event.kind === "reply") return `Replied to a comment:\n${event.text}`;
    return `Commented on ${event.passage ? `“${event.passage.quote}”` : "the story"}:\n${event.text}`;
  });
}

function describeText(story: Story, where: string): string[] {
  const passages: Passage[] = [];
  for (const stretch of story.stretches(0, story.length)) {
    const next = unsavedPartOf(story, stretch);
    const last = passages.at(-1);
    if (next && last?.verb === next.verb && last.end === next.at) {
      last.text += next.text;
      last.end = next.end;
    } else if (next) {
      passages.push(next);
    }
  }
  const text = story.text();
  return passages.map(
    (passage) => `${passage.verb}${where} ${placeOf(text, passage.at)}:\n${passage.text}`,
  );
}

function unsavedPartOf(story: Story, stretch: AttributedText): Passage | undefined {
  const saved = Math.max(0, story.firstUnsaved(stretch.typed.author) - stretch.typed.step);
  const end = stretch.at + stretch.length;
  if (stretch.length > 0) {
    const text = saved === Infinity ? "" : [...stretch.text].slice(saved).join("");
    return text === "" ? undefined : { verb: "Typed", at: end - text.length, end, text };
  }
  if (stretch.deleted.some(({ author, step }) => step < story.firstUnsaved(author)))
    return undefined;
  // What was typed and taken back was never in the saved story.
  const text = [...stretch.text].slice(0, saved).join("");
  return text === "" ? undefined : { verb: "Deleted", at: end, end, text };
}

function placeOf(text: string, at: number): string {
  if (at === 0) return "at the start";
  const before = text.slice(Math.max(0, at - CONTEXT_LENGTH), at).toWellFormed();
  const words = at > CONTEXT_LENGTH ? before.replace(/^\S*\s(?=.)/, "…") : before;
  return `after “${words.replaceAll("\n", "¶")}”`;
}
