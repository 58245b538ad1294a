import { Author } from "../edit/author";
import { type Id, id } from "../edit/id";
import { checkArgument } from "../edit/preconditions";
import type { Replica } from "../replica";
import { type Restyle, STYLES, type Style, takes } from "./style";

/** Marks are stored as changes to this field, and have the order of those. */
export const MARK_FIELD = "¶";

const OFF = "-";
const NO_LIMIT = "$";
const ID = /^(0|[1-9]\d{0,8})(?::([0-9a-f]{16}):([^ ]+))?$/;

/**
 * One act of formatting. It covers the body's characters from `first` to `last`. If it `grows`, it also
 * covers those after them, up to the first line break, deleted or not, or up to `limit`.
 */
export interface Mark {
  readonly style: Style;
  /** None takes the style off. */
  readonly value: string | undefined;
  readonly first: Id;
  readonly last: Id;
  readonly grows: boolean;
  readonly limit: Id | undefined;
}

export function checkRestyle({ from, to, style, value }: Restyle, length: number): void {
  checkArgument(STYLES.includes(style), "there is no such style");
  checkArgument(
    Number.isInteger(from) && Number.isInteger(to) && 0 <= from && to <= length,
    "the range is outside the text",
  );
  checkArgument(from < to, "there is nothing to format");
  checkArgument(
    value === undefined || takes(style, value),
    "only a link has a value: an http, https, mailto or tel address of at most 2,000 characters, with no spaces",
  );
}

export function markFor(replica: Replica, change: Restyle): Mark {
  checkRestyle(change, replica.length);
  const { from, to, style, value } = change;
  const idAt = (position: number) => replica.caretAt(position + 1).left as Id;
  const last = idAt(to - 1);
  const endsLine =
    replica.history.logs.of(last.author).characters.text(last.number, last.number + 1) === "\n";
  const grows = (value === undefined || (style !== "link" && style !== "superscript")) && !endsLine;
  const end = replica.positionOf({ left: last }) as number;
  const limit = grows && end < replica.length ? idAt(end) : undefined;
  return { style, value, first: idAt(from), last, grows, limit };
}

/** Such as `bold + 12:00000000000000a1:ana 17 18`. An id leaves out the author of the one before. */
export function spellMark({ style, value, first, last, grows, limit }: Mark): string {
  const words = [style, value ?? OFF, spell(first, undefined), spell(last, first)];
  if (grows) words.push(limit ? spell(limit, last) : NO_LIMIT);
  return words.join(" ");
}

/** Anybody may have written anything in `spelled`. */
export function parseMark(spelled: string): Mark | undefined {
  const [name, given = "", from = "", to = "", end, more] = spelled.split(" ");
  const style = STYLES.find((each) => each === name);
  const value = given === OFF ? undefined : given;
  if (!style || more !== undefined || (value !== undefined && !takes(style, value)))
    return undefined;
  try {
    const first = parseId(from, undefined);
    const last = parseId(to, first);
    const limit = end === undefined || end === NO_LIMIT ? undefined : parseId(end, last);
    return { style, value, first, last, grows: end !== undefined, limit };
  } catch (cause) {
    if (cause instanceof RangeError) return undefined;
    throw cause;
  }
}

function spell({ author, number }: Id, before: Id | undefined): string {
  if (before?.author === author) return String(number);
  return `${number}:${author.nonce}:${author.user.replaceAll("%", "%25").replaceAll(" ", "%20")}`;
}

function parseId(word: string, before: Id | undefined): Id {
  const [, number, nonce, user = ""] = ID.exec(word) ?? [];
  const author = nonce
    ? Author.of(user.replaceAll("%20", " ").replaceAll("%25", "%"), nonce)
    : before?.author;
  if (!number || !author) throw new RangeError("that is not an id");
  return id(author, Number(number));
}
