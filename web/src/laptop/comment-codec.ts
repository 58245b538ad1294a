/**
 * Comments as annotations. Each is one of these, with ids as `spellId` writes them:
 *
 *     {"comment":"start","at":MILLIS,"text":"…","first":ID,"last":ID,"quote":"…"}
 *     {"comment":"reply","at":MILLIS,"text":"…","thread":ID,"seen":N}
 *     {"comment":"resolve","at":MILLIS,"thread":ID,"seen":N}
 *     {"comment":"accept","at":MILLIS,"thread":ID,"seen":0}
 *
 * A start that also has `"from":N,"to":N` is a suggestion: its text is to replace those UTF-16 units of
 * its quote. A node writes the accept, in the edit that makes that change.
 *
 * None names its writer. That is the annotation's author, which the node has checked (R9).
 */
import type { Id } from "../text";
import { parseId, spellId } from "./spelled-id";

/** In UTF-16 units. JSON takes at most 6 bytes for each, so a comment always fits an annotation. */
export const MAX_COMMENT_LENGTH = 2_000;
export const MAX_QUOTE_LENGTH = 300;

/** Of a suggestion's text and quote together. */
export const MAX_SUGGESTION_LENGTH = 2_400;

const PREFIX = '{"comment":';

/** The characters at the two ends of some words of the body, and how those words then read. */
export interface Passage {
  readonly first: Id;
  readonly last: Id;
  readonly quote: string;
}

/** The part of a quote that a suggestion replaces. */
export interface Replaced {
  readonly from: number;
  readonly to: number;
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
  | ({ readonly kind: "resolve" | "accept" } & InThread)
);

/** @param follow gives the id to write for each one that the event names */
export function encodeComment(event: CommentEvent, follow = (id: Id) => id): string {
  const spell = (id: Id) => spellId(follow(id));
  const text = "text" in event ? event.text : undefined;
  const head = { comment: event.kind, at: event.atMillis, text };
  if (event.kind !== "start")
    return JSON.stringify({ ...head, thread: spell(event.thread), seen: event.seen });
  if (!event.passage) return JSON.stringify(head);
  const { first, last, quote } = event.passage;
  return JSON.stringify({
    ...head,
    first: spell(first),
    last: spell(last),
    quote,
    ...event.replaces,
  });
}

/** Undefined for any other annotation. Anybody may have written anything in `body`. */
export function decodeComment(body: string): CommentEvent | undefined {
  if (!body.startsWith(PREFIX)) return undefined;
  try {
    const {
      comment: kind,
      at,
      text,
      first,
      last,
      quote,
      from,
      to,
      thread,
      seen,
    } = JSON.parse(body);
    const atMillis = countIn(at);
    if (kind === "start" && from !== undefined) {
      const passage = {
        first: parseId(first),
        last: parseId(last),
        quote: textIn(quote, MAX_SUGGESTION_LENGTH),
      };
      if (countIn(from) > countIn(to) || to > quote.length) return undefined;
      return {
        kind,
        atMillis,
        text: textIn(text, MAX_SUGGESTION_LENGTH),
        passage,
        replaces: { from, to },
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
    return kind === "resolve" || kind === "accept" ? { kind, ...inThread } : undefined;
  } catch {
    return undefined;
  }
}

function countIn(value: unknown): number {
  if (!Number.isSafeInteger(value) || (value as number) < 0) throw new RangeError("not a count");
  return value as number;
}

function textIn(value: unknown, maxLength: number): string {
  if (typeof value !== "string" || value.length > maxLength) throw new RangeError("not a text");
  return value.toWellFormed();
}
