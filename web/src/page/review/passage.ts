import type { Piece, Stamp, Story } from "../../laptop";
import { avatar } from "../avatar";
import { element } from "../element";
import { inColourOf } from "../hues";
import { moment } from "../phrases";
import type { Place } from "./survey";

const CONTEXT_LENGTH = 56;
const MAX_SHOWN_LENGTH = 400;
const MAX_QUOTED_LENGTH = 80;
const MAX_PEOPLE = 8;

/** A stretch of the passage: untouched, or typed or deleted by those in `stamps`. */
interface Stretch {
  text: string;
  verb: "typed" | "deleted" | undefined;
  stamps: Stamp[];
}

/** A place shown as tracked changes, then in words: who typed and who deleted what. */
export function passage(story: Story, place: Place, concerns: (stamp: Stamp) => boolean): Node[] {
  const from = Math.max(0, place.from - CONTEXT_LENGTH);
  const to = Math.min(story.length, place.to + CONTEXT_LENGTH, from + MAX_SHOWN_LENGTH);
  const stretches = stretchesOf(story, from, to, (piece, stamp) => {
    const inPlace = piece.at <= place.to && piece.at + piece.length >= place.from;
    return inPlace && concerns(stamp);
  });
  trimToWords(stretches, from > 0, to < story.length);
  return [
    element("blockquote", { dir: "auto" }, ...stretches.map(tracked)),
    element("ul", { class: "deeds" }, ...deeds(stretches)),
  ];
}

function stretchesOf(
  story: Story,
  from: number,
  to: number,
  concernsIn: (piece: Piece, stamp: Stamp) => boolean,
): Stretch[] {
  const stretches: Stretch[] = [];
  const users = ({ stamps }: Stretch) => stamps.map(({ author }) => author.user).join("\n");
  for (const piece of story.pieces(from, to)) {
    const concerns = (stamp: Stamp) => concernsIn(piece, stamp);
    let next: Stretch;
    if (piece.length > 0) {
      const text = piece.text.slice(Math.max(0, from - piece.at), to - piece.at);
      const stamps = [piece.typed, piece.typedLast].filter(concerns).slice(0, 1);
      next = { text, verb: stamps.length > 0 ? "typed" : undefined, stamps };
    } else {
      const stamps = piece.deleted.filter(concerns);
      // Somebody's own slip, typed and taken back, was never in anybody else's copy.
      const slip = stamps.every(({ author }) => author.key === piece.typed.author.key);
      if (stamps.length === 0 || (slip && concerns(piece.typed))) continue;
      next = { text: piece.text, verb: "deleted", stamps };
    }
    const last = stretches.at(-1);
    if (last && last.verb === next.verb && users(last) === users(next)) last.text += next.text;
    else if (next.text !== "") stretches.push(next);
  }
  return stretches;
}

/** Cuts the context at a paragraph's edge if there is one, and otherwise between two words. */
function trimToWords(stretches: Stretch[], cutBefore: boolean, cutAfter: boolean): void {
  const first = stretches[0];
  if (first && !first.verb) {
    if (first.text.includes("\n")) first.text = first.text.replace(/^.*\n/s, "");
    else if (cutBefore) first.text = first.text.replace(/^\S*\s/, "… ");
  }
  const last = stretches.at(-1);
  if (last && !last.verb) {
    if (last.text.includes("\n")) last.text = last.text.replace(/\n.*$/s, "");
    else if (cutAfter) last.text = last.text.replace(/\s\S*$/, " …");
  }
}

function tracked({ text, verb, stamps: [stamp] }: Stretch): Node | string {
  if (!stamp) return text;
  const shown = element(verb === "typed" ? "ins" : "del", {}, shortened(text, MAX_SHOWN_LENGTH));
  return inColourOf(stamp.author.user, shown);
}

function deeds(stretches: Stretch[]): HTMLElement[] {
  const byUser = new Map<string, { timeMillis: number; deleted: string[]; typed: string[] }>();
  for (const { text, verb, stamps } of stretches) {
    if (!verb) continue;
    for (const { author, timeMillis } of stamps) {
      const done = byUser.get(author.user) ?? { timeMillis, deleted: [], typed: [] };
      done[verb].push(text.replaceAll("\n", "¶"));
      byUser.set(author.user, done);
    }
  }
  return [...byUser].slice(0, MAX_PEOPLE).map(([user, done]) => {
    const said = (["deleted", "typed"] as const)
      .filter((verb) => done[verb].length > 0)
      .map((verb) => `${verb} “${shortened(done[verb].join(" … "), MAX_QUOTED_LENGTH)}”`);
    return element(
      "li",
      {},
      avatar(user),
      element("strong", {}, user),
      element("span", { class: "when" }, moment(done.timeMillis)),
      element("span", { class: "deed" }, said.join(", ")),
    );
  });
}

function shortened(text: string, length: number): string {
  return text.length > length ? `${text.slice(0, length).toWellFormed()}…` : text;
}
