/**
 * Comments and suggestions as annotations. Each is one of these, with ids as `spellId` writes them:
 *
 *     {"comment":"start","at":MILLIS,"text":"…","first":ID,"last":ID,"quote":"…"}
 *     {"comment":"reply","at":MILLIS,"text":"…","thread":ID,"seen":N}
 *     {"comment":"resolve","at":MILLIS,"thread":ID,"wording":ID,"seen":N}
 *     {"comment":"accept","at":MILLIS,"thread":ID,"wording":ID,"seen":0}
 *     {"comment":"part","at":MILLIS,"text":"…","first":ID,"last":ID,"quote":"…","from":N,"to":N}
 *     {"comment":"wording","at":MILLIS,"thread":ID,"parts":[ID,…],"revision":N,"after":[ID,…],"heard":[N,N],"saw":[ID,…]}
 *     {"comment":"copy","at":MILLIS,"first":ID,"runs":[[OFFSET,ID,COUNT],…]}
 *
 * A part's text is to replace those UTF-16 units of its quote. It may have the other members of `Replaced` too.
 * A wording with no thread starts a suggestion. Until release 0.3 a start with a part's members did, and
 * was its own only part. A node writes the accept, in the edit that makes the change.
 *
 * None names its writer. That is the annotation's author, which the node has checked (R9).
 */
import {
  type Id,
  INLINE_STYLES,
  PARAGRAPH_STYLES,
  type ParagraphStyle,
  type Span,
  takes,
} from "../text";
import { parseId, spellId } from "./spelled-id";

/** In UTF-16 units. JSON takes at most 6 bytes for each, so a comment always fits an annotation. */
export const MAX_COMMENT_LENGTH = 2_000;
export const MAX_QUOTE_LENGTH = 300;

/** Of a suggestion's text and quote together. */
export const MAX_SUGGESTION_LENGTH = 2_400;

/** A suggestion names the last steps of at most this many authors. */
export const MAX_SEEN_AUTHORS = 16;

/** Of a suggestion's words and styles. The rest of an annotation is for its ids and the words around it. */
const MAX_SUGGESTION_BYTES = 10_000;

/** Of the parts that a wording names, which leaves room for its other ids. */
const MAX_PART_ID_BYTES = 12_000;
const MAX_PARTS = 100;

/** Of the runs in a part, beside its words. */
export const MAX_PART_RUN_BYTES = 4_000;
/** Of the runs in one note, which leaves room for its own id. */
const MAX_RUN_BYTES = 15_000;

const PREFIX = '{"comment":';

/** The characters at the two ends of some words of the body, and how those words then read. */
export interface Passage {
  readonly first: Id;
  readonly last: Id;
  readonly quote: string;
}

export interface SuggestedStyles {
  /** The inline styles of the new words, by their UTF-16 units. Absent, they are those of the old words. */
  readonly spans?: readonly Span[] | undefined;
  /** The style of each paragraph that the new words will be in. Absent, none changes. */
  readonly paragraphs?: readonly (ParagraphStyle | null)[] | undefined;
}

/** The part of a quote that a suggestion replaces. Release 0.2 wrote only `from` and `to`. */
export interface Replaced extends SuggestedStyles {
  readonly from: number;
  readonly to: number;
  /** The characters on either side of that part, unless it is at that end of the story. */
  readonly left?: Id | undefined;
  readonly right?: Id | undefined;
  /** As in a wording. Only release 0.3 wrote it here. */
  readonly saw?: readonly Id[] | undefined;
  /** The new characters that were moved here, which the node notes when it makes them. */
  readonly runs?: readonly CopiedRun[] | undefined;
}

/** How a suggestion reads at one time. Nobody accepts or rejects anything else. */
export interface WordingEvent {
  /** Undefined in its first. */
  readonly thread: Id | undefined;
  /** None if its writer has withdrawn it. */
  readonly parts: readonly Id[];
  /** One more than that of any wording which its writer had. */
  readonly revision: number;
  /** The wordings that it replaces. */
  readonly after: readonly Id[];
  /** How many acceptances, and how many rejections, its writer had been told of. */
  readonly heard: readonly [number, number];
  /** The latest steps that its writer had at the suggestion's first key. */
  readonly saw: readonly Id[];
}

/** How many parts one of this user's suggestions may have. Only a very long name lowers it. */
export function maxPartsFor(user: string): number {
  return Math.min(MAX_PARTS, Math.floor(MAX_PART_ID_BYTES / (bytesOf(user) + 30)));
}

/** @param words a suggestion's old and new ones */
export function fitsAnnotation(words: string, { spans, paragraphs }: SuggestedStyles): boolean {
  return bytesOf([words, spans, paragraphs]) <= MAX_SUGGESTION_BYTES;
}

/** So many new characters, from this many steps after the first, are copies of those from `of` on. */
export interface CopiedRun {
  readonly offset: number;
  readonly of: Id;
  readonly count: number;
}

/** Divides runs into as many lists as it takes for each to fit an annotation. */
export function inAnnotations(runs: readonly CopiedRun[], bytes = MAX_RUN_BYTES): CopiedRun[][] {
  const lists: CopiedRun[][] = [];
  let room = 0;
  for (const run of runs) {
    const size = bytesOf(spelledRuns([run], spellId));
    if (size > room) {
      lists.push([]);
      room = bytes;
    }
    lists.at(-1)?.push(run);
    room -= size;
  }
  return lists;
}

function bytesOf(json: unknown): number {
  return new TextEncoder().encode(JSON.stringify(json)).length;
}

function spelledRuns(runs: readonly CopiedRun[], spell: (id: Id) => string) {
  return runs.map(({ offset, of, count }) => [offset, spell(of), count]);
}

function runsIn(json: unknown[][]): CopiedRun[] {
  return json.map(([offset, of, count]) => {
    if (countIn(count) === 0) throw new RangeError("an empty run");
    return { offset: countIn(offset), of: parseId(of), count: countIn(count) };
  });
}

interface InThread {
  /** The annotation that started it. */
  readonly thread: Id;
  /** How many of its replies the writer had. */
  readonly seen: number;
}

export type CommentEvent = { readonly atMillis: number } & (
  | {
      readonly kind: "start";
      readonly text: string;
      readonly passage: Passage | undefined;
      readonly replaces?: Replaced | undefined;
    }
  | ({ readonly kind: "reply"; readonly text: string } & InThread)
  | ({
      readonly kind: "resolve" | "accept";
      /** Undefined for a comment, and may be for a suggestion's first. */
      readonly wording?: Id | undefined;
    } & InThread)
  | {
      readonly kind: "part";
      readonly text: string;
      readonly passage: Passage;
      readonly replaces: Replaced;
    }
  | ({ readonly kind: "wording" } & WordingEvent)
  | { readonly kind: "copy"; readonly first: Id; readonly runs: readonly CopiedRun[] }
);

/** @param follow gives the id to write for each one that the event names */
export function encodeComment(event: CommentEvent, follow = (id: Id) => id): string {
  const spell = (id: Id) => spellId(follow(id));
  const text = "text" in event ? event.text : undefined;
  const head = { comment: event.kind, at: event.atMillis, text };
  return JSON.stringify({ ...head, ...membersOf(event, spell) });
}

function membersOf(event: CommentEvent, spell: (id: Id) => string): object {
  switch (event.kind) {
    case "copy":
      return { first: spell(event.first), runs: spelledRuns(event.runs, spell) };
    case "reply":
      return { thread: spell(event.thread), seen: event.seen };
    case "resolve":
    case "accept": {
      const { thread, wording, seen } = event;
      return { thread: spell(thread), wording: wording && spell(wording), seen };
    }
    case "wording": {
      const { thread, revision, heard } = event;
      const [parts, after, saw] = [event.parts, event.after, event.saw].map((ids) =>
        ids.map(spell),
      );
      return { thread: thread && spell(thread), parts, revision, after, heard, saw };
    }
    case "start":
    case "part": {
      if (!event.passage) return {};
      const { first, last, quote } = event.passage;
      const { left, right, saw, runs } = event.replaces ?? {};
      return {
        first: spell(first),
        last: spell(last),
        quote,
        ...event.replaces,
        left: left && spell(left),
        right: right && spell(right),
        saw: saw?.map(spell),
        runs: runs && spelledRuns(runs, spell),
      };
    }
  }
}

/**
 * Undefined for any other annotation. Anybody may have written anything in `body`.
 *
 * @param only lets it pass over the other kinds without parsing them
 */
export function decodeComment(body: string, only?: CommentEvent["kind"]): CommentEvent | undefined {
  if (!body.startsWith(only ? `${PREFIX}"${only}"` : PREFIX)) return undefined;
  try {
    const json = JSON.parse(body);
    const { comment: kind, at, text, first, last, quote, from, to, thread, seen } = json;
    const atMillis = countIn(at);
    if (kind === "copy") return { kind, atMillis, first: parseId(first), runs: runsIn(json.runs) };
    if (kind === "wording") return { kind, atMillis, ...wordingIn(json) };
    if (kind === "part" || (kind === "start" && from !== undefined)) {
      const passage = {
        first: parseId(first),
        last: parseId(last),
        quote: textIn(quote, MAX_SUGGESTION_LENGTH),
      };
      if (countIn(from) > countIn(to) || to > quote.length) return undefined;
      const runs = json.runs === undefined ? undefined : runsIn(json.runs);
      return {
        kind,
        atMillis,
        text: textIn(text, MAX_SUGGESTION_LENGTH),
        passage,
        replaces: { from, to, ...idsIn(json), ...stylesIn(json, text), runs },
      };
    }
    if (kind === "start") {
      const passage =
        first === undefined
          ? undefined
          : { first: parseId(first), last: parseId(last), quote: textIn(quote, MAX_QUOTE_LENGTH) };
      return { kind, atMillis, text: textIn(text, MAX_COMMENT_LENGTH), passage };
    }
    const inThread = { atMillis, thread: parseId(thread), seen: countIn(seen) };
    if (kind === "reply") return { kind, ...inThread, text: textIn(text, MAX_COMMENT_LENGTH) };
    if (kind !== "resolve" && kind !== "accept") return undefined;
    return { kind, ...inThread, wording: idIn(json.wording) };
  } catch {
    return undefined;
  }
}

function wordingIn(json: Record<keyof WordingEvent, unknown>): WordingEvent {
  const listIn = (ids: unknown, most: number) => {
    if (!Array.isArray(ids) || ids.length > most) throw new RangeError("not a list of ids");
    return ids.map((each) => parseId(each));
  };
  const [acceptances, rejections] = json.heard as unknown[];
  return {
    thread: idIn(json.thread),
    parts: listIn(json.parts, MAX_PARTS),
    revision: countIn(json.revision),
    after: listIn(json.after, MAX_PARTS),
    heard: [countIn(acceptances), countIn(rejections)],
    saw: listIn(json.saw, MAX_SEEN_AUTHORS),
  };
}

function idIn(spelled: unknown): Id | undefined {
  return spelled === undefined ? undefined : parseId(spelled);
}

function idsIn({ left, right, saw }: { left?: string; right?: string; saw?: string[] }) {
  return {
    left: idIn(left),
    right: idIn(right),
    saw: saw?.slice(0, MAX_SEEN_AUTHORS).map((each) => parseId(each)),
  };
}

function stylesIn({ spans, paragraphs }: SuggestedStyles, text: string): SuggestedStyles {
  const isSpan = ({ from, to, style, value }: Span) =>
    countIn(from) < countIn(to) &&
    to <= text.length &&
    INLINE_STYLES.some((each) => each === style) &&
    takes(style, textIn(value, Infinity));
  const isStyle = (style: ParagraphStyle | null) =>
    style === null || PARAGRAPH_STYLES.includes(style);
  if (spans?.every(isSpan) === false || paragraphs?.every(isStyle) === false)
    throw new RangeError("not styles");
  return { spans: spans ?? undefined, paragraphs: paragraphs ?? undefined };
}

function countIn(value: unknown): number {
  if (!Number.isSafeInteger(value) || (value as number) < 0) throw new RangeError("not a count");
  return value as number;
}

function textIn(value: unknown, maxLength: number): string {
  if (typeof value !== "string" || value.length > maxLength) throw new RangeError("not a text");
  return value.toWellFormed();
}
