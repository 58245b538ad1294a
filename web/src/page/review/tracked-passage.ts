import type { AttributedText, Deed, Horizon, Story } from "../../laptop";
import { avatar } from "../avatar";
import { element } from "../element";
import { moment } from "../format";
import { inColourOf } from "../user-colours";
import type { Range } from "./sentences";
import { type WriterOf, writersIn } from "./writers";

const MAX_SHOWN_LENGTH = 600;
/** A card's first change is at most 8,192 characters from its start. */
const MAX_READ_LENGTH = 20_000;
/** In a longer passage, this much is shown on each side of a change. */
const BESIDE_LENGTH = 60;
const MAX_QUOTED_LENGTH = 80;
const MAX_PEOPLE = 8;

/** A part of the passage: untouched, or typed or deleted by those in `deeds`. */
interface Part {
  text: string;
  verb: "typed" | "deleted" | undefined;
  deeds: Deed[];
  /** If typed words have been deleted since, those deletes that are to be told of. */
  goneBy?: Deed[];
}

/** A place shown as tracked changes, then in words: who typed and who deleted what. */
export function describePassage(
  story: Story,
  place: Range,
  contextLength: number,
  concerns: (deed: Deed) => boolean,
  isPast: Horizon["isPast"],
): Node[] {
  const range = { from: place.from, to: place.to };
  const from = Math.max(0, range.from - contextLength);
  const room = contextLength > 0 ? MAX_SHOWN_LENGTH : MAX_READ_LENGTH;
  const to = Math.min(story.length, range.to + contextLength, from + room);
  const parts = partsOf(story.stretches(from, to, isPast), from, to, (stretch, deed) => {
    const inPlace = stretch.at <= range.to && stretch.at + stretch.length >= range.from;
    return inPlace && concerns(deed);
  });
  if (contextLength > 0) trimToWords(parts, from > 0, to < story.length);
  else {
    const isCut = to - from > MAX_SHOWN_LENGTH && abridge(parts);
    if (isCut || to < range.to) parts.push({ text: " …", verb: undefined, deeds: [] });
  }
  const writerOf = writersIn(story);
  return [
    element("blockquote", { dir: "auto" }, ...parts.map((part) => tracked(part, writerOf))),
    element("ul", { class: "deeds" }, ...whoDidWhat(parts, writerOf)),
  ];
}

function partsOf(
  stretches: readonly AttributedText[],
  from: number,
  to: number,
  concernsIn: (stretch: AttributedText, deed: Deed) => boolean,
): Part[] {
  const parts: Part[] = [];
  const users = ({ deeds, goneBy }: Part) =>
    JSON.stringify([deeds, goneBy].map((some) => some?.map(({ author }) => author.user)));
  for (const stretch of stretches) {
    const concerns = (deed: Deed) => concernsIn(stretch, deed);
    let next: Part;
    if (stretch.length > 0) {
      const text = stretch.text.slice(Math.max(0, from - stretch.at), to - stretch.at);
      const deeds = [stretch.typed, stretch.typedLast].filter(concerns).slice(0, 1);
      next = { text, verb: deeds.length > 0 ? "typed" : undefined, deeds };
    } else {
      const deeds = stretch.deleted.filter(concerns);
      const isNew = concerns(stretch.typed) && concerns(stretch.typedLast);
      // Text that its own author typed and deleted within this clash was never seen by anybody
      // else.
      const isSlip =
        deeds.length > 0 && deeds.every(({ author }) => author === stretch.typed.author);
      if (isNew ? isSlip : deeds.length === 0) continue;
      next = isNew
        ? { text: stretch.text, verb: "typed", deeds: [stretch.typed], goneBy: deeds }
        : { text: stretch.text, verb: "deleted", deeds };
    }
    const last = parts.at(-1);
    if (last && last.verb === next.verb && users(last) === users(next)) last.text += next.text;
    else if (next.text !== "") parts.push(next);
  }
  return parts;
}

/** Leaves out the middle of what is untouched, and then the last parts if there are too many. Says whether it did that. */
function abridge(parts: Part[]): boolean {
  let length = 0;
  for (const [index, part] of parts.entries()) {
    if (length > 2 * MAX_SHOWN_LENGTH) {
      parts.length = index;
      return true;
    }
    const { text, verb } = part;
    if (!verb && text.length > 3 * BESIDE_LENGTH) {
      const head = text.slice(0, BESIDE_LENGTH).replace(/\s\S*$/, "");
      const tail = text.slice(-BESIDE_LENGTH).replace(/^\S*\s/, "");
      part.text = `${head} […] ${tail}`.toWellFormed();
    }
    length += Math.min(part.text.length, MAX_SHOWN_LENGTH);
  }
  return false;
}

/** Cuts the context at a paragraph's edge if there is one, and otherwise between two words. */
function trimToWords(parts: Part[], cutBefore: boolean, cutAfter: boolean): void {
  const first = parts[0];
  if (first && !first.verb) {
    if (first.text.includes("\n")) first.text = first.text.replace(/^.*\n/s, "");
    else if (cutBefore) first.text = first.text.replace(/^\S*\s/, "… ");
  }
  const last = parts.at(-1);
  if (last && !last.verb) {
    if (last.text.includes("\n")) last.text = last.text.replace(/\n.*$/s, "");
    else if (cutAfter) last.text = last.text.replace(/\s\S*$/, " …");
  }
}

function tracked({ text, verb, goneBy, deeds: [deed] }: Part, writerOf: WriterOf): Node | string {
  if (!deed) return text;
  const shown = element(
    verb === "typed" && !goneBy ? "ins" : "del",
    {},
    shortened(text, MAX_SHOWN_LENGTH),
  );
  return inColourOf(writerOf(deed.author), shown);
}

function whoDidWhat(parts: Part[], writerOf: WriterOf): HTMLElement[] {
  const byUser = new Map<string, { timeMillis: number; deleted: string[]; typed: string[] }>();
  const deletions = parts.map(
    (part): Part => ({ ...part, verb: "deleted", deeds: part.goneBy ?? [] }),
  );
  for (const { text, verb, deeds } of parts.concat(deletions)) {
    if (!verb) continue;
    for (const { author, timeMillis } of deeds) {
      const done = byUser.get(writerOf(author)) ?? { timeMillis, deleted: [], typed: [] };
      done[verb].push(text.replaceAll("\n", "¶"));
      byUser.set(writerOf(author), done);
    }
  }
  return [...byUser].slice(0, MAX_PEOPLE).map(([user, done]) => {
    const said = (["deleted", "typed"] as const)
      .filter((verb) => done[verb].length > 0)
      .map((verb) => `${verb} “${shortened(done[verb].join(" … "))}”`);
    return deedRow(user, done.timeMillis, said.join(", "));
  });
}

/** An item of a list of who did what. */
export function deedRow(user: string, timeMillis: number, said: string): HTMLElement {
  return element(
    "li",
    {},
    avatar(user),
    element("strong", {}, user),
    element("span", { class: "when" }, moment(timeMillis)),
    element("span", { class: "deed" }, said),
  );
}

export function shortened(text: string, length = MAX_QUOTED_LENGTH): string {
  return text.length > length ? `${text.slice(0, length).toWellFormed()}…` : text;
}
