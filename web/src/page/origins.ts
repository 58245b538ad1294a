import { Annotation } from "@codemirror/state";
import type { CopiedRun, Id, Story } from "../laptop";
import type { Range } from "./anchored-range";
import { StepSet } from "./review/steps";

/** Some letters, and the first of the story's characters that they are, if they are any. The ids of the rest follow it. */
export interface Origin {
  readonly first: Id | undefined;
  readonly text: string;
}

/** On an edit that brings back deleted characters. These are what it inserts, in order. */
export const typedAgain = Annotation.define<readonly Origin[]>();

/** The characters that a range of the text has now. */
export function originsIn(
  story: Pick<Story, "stretches" | "caretAt">,
  { from, to }: Range,
): (Origin & { first: Id })[] {
  return story
    .stretches(from, to, () => true)
    .filter(({ at, length }) => Math.max(from, at) < Math.min(to, at + length))
    .map(({ at, text, typed: { author, step } }) => ({
      first: at < from ? (story.caretAt(from + 1).left as Id) : { author, number: step },
      text: text.slice(Math.max(0, from - at), to - at),
    }));
}

/** Those between two UTF-16 units of their joint text. */
export function originsBetween(origins: readonly Origin[], from: number, to: number): Origin[] {
  let end = 0;
  return origins.flatMap(({ first, text }) => {
    const start = end;
    end += text.length;
    if (Math.max(from, start) >= Math.min(to, end)) return [];
    const skipped = text.slice(0, Math.max(0, from - start));
    return {
      first: first && { author: first.author, number: first.number + [...skipped].length },
      text: text.slice(skipped.length, to - start),
    };
  });
}

/** The reverse of `copiedRuns`, for one text. Anybody may have written anything in the runs. */
export function originsOf(text: string, runs: readonly CopiedRun[]): Origin[] {
  const letters = [...text];
  const origins: Origin[] = [];
  let done = 0;
  const add = (first: Id | undefined, end: number) => {
    origins.push({ first, text: letters.slice(done, end).join("") });
    done = end;
  };
  for (const { offset, of, count } of runs) {
    if (offset < done) continue;
    add(undefined, offset);
    add(of, offset + count);
  }
  add(undefined, letters.length);
  return origins.filter((each) => each.text !== "");
}

/** For each of the texts that one edit inserts, its part of the characters that they copy together. */
export function originsOfEach(
  old: readonly Origin[],
  made: readonly { text: string }[],
): Origin[][] {
  const text = made.map((each) => each.text).join("");
  const all = originsOf(
    text,
    copiedRuns(old, [{ offset: 0, text }], () => false),
  );
  let end = 0;
  return made.map(({ text: { length } }) => {
    end += length;
    return originsBetween(all, end - length, end);
  });
}

/** Tells which of these characters the text still has. */
export function standingAmong(
  story: Pick<Story, "stretches" | "caretAt" | "replica">,
  origins: readonly Origin[],
): (character: Id) => boolean {
  const standing = new StepSet();
  for (const { first, text } of origins) {
    const last = first && { author: first.author, number: first.number + [...text].length - 1 };
    const range = first && last && story.replica.rangeOf(first, last);
    if (range?.section !== "body" || range.from === range.to) continue;
    for (const {
      first: { author, number },
      text,
    } of originsIn(story, range))
      standing.add({ author, from: number, to: number + [...text].length });
  }
  return ({ author, number }) => standing.firstAbsent(author, number) > number;
}

/**
 * Pairs new letters with the old ones that they copy. Only white space may differ, since a table keeps
 * its tabs and a pasted list gets line breaks. If anything else does, they are no copy, and none is paired.
 *
 * @param made each with the offset of its first step
 * @param stands whether an old character is still wanted in its own place. Its comments then stay with it.
 */
export function copiedRuns(
  old: readonly Origin[],
  made: readonly { offset: number; text: string }[],
  stands: (character: Id) => boolean,
): CopiedRun[] {
  const runs: { offset: number; of: Id; count: number }[] = [];
  const [olds, news] = [lettersOf(old), lettersOf(made)];
  let [was, is] = [olds.next().value, news.next().value];
  while (was || is) {
    if (was && is && was.letter === is.letter) {
      const [{ first }, offset, last] = [was.run, is.run.offset + is.index, runs.at(-1)];
      const of = first && { author: first.author, number: first.number + was.index };
      if (of && !stands(of)) {
        const follows = last?.of.author === of.author && last.of.number + last.count === of.number;
        if (follows && last.offset + last.count === offset) last.count++;
        else runs.push({ offset, of, count: 1 });
      }
      [was, is] = [olds.next().value, news.next().value];
    } else if (was && /\s/.test(was.letter)) was = olds.next().value;
    else if (is && /\s/.test(is.letter)) is = news.next().value;
    else return [];
  }
  return runs;
}

function* lettersOf<Run extends { text: string }>(
  runs: readonly Run[],
): Generator<{ run: Run; index: number; letter: string }, undefined> {
  for (const run of runs) {
    let index = 0;
    for (const letter of run.text) yield { run, index: index++, letter };
  }
}
