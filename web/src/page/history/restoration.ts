import type { Deed, Story } from "../../laptop";
import type { Run } from "./timeline";

/** Changes to the story as it is now, in order, and where the passage lies before they are made. */
export interface Restoration {
  readonly changes: { from: number; to: number; insert: string }[];
  readonly from: number;
  readonly to: number;
}

type Character = Pick<Deed, "author" | "step">;

/**
 * What makes a passage of `runs` read as it does there: its deleted characters are typed again, and
 * whatever has come between its ends is deleted. Characters that are still there are left alone, so
 * they keep their author, and others' edits to them still apply.
 */
export function restoration(
  story: Pick<Story, "stretches" | "positionOf">,
  runs: readonly Run[],
  start: number,
  end: number,
): Restoration {
  const wanted = charactersBetween(runs, start, end);
  const after = ({ author, step }: Character) =>
    story.positionOf({ left: { author, number: step } }) as number;
  const [first, last] = [wanted[0], wanted.at(-1)];
  if (!first || !last) return { changes: [], from: 0, to: 0 };

  const changes: Restoration["changes"] = [];
  const change = (from: number, to: number, insert: string) => {
    const previous = changes.at(-1);
    if (previous?.to === from) Object.assign(previous, { to, insert: previous.insert + insert });
    else changes.push({ from, to, insert });
  };
  // Characters never change their order, so one walk meets the wanted ones in turn.
  let met = 0;
  let from = 0;
  for (const stretch of story.stretches(after(first), after(last))) {
    let { at } = stretch;
    let { step } = stretch.typed;
    for (const character of stretch.text) {
      const next = wanted[met];
      const width = stretch.length > 0 ? character.length : 0;
      if (next?.author === stretch.typed.author && next.step === step) {
        if (met++ === 0) from = at;
        if (width === 0) change(at, at, character);
      } else if (next && met > 0 && width > 0) {
        change(at, at + width, "");
      }
      at += width;
      step++;
    }
  }
  return { changes, from, to: after(last) };
}

function charactersBetween(runs: readonly Run[], start: number, end: number): Character[] {
  const characters: Character[] = [];
  let runStart = 0;
  for (const { first, text } of runs) {
    if (runStart < end && runStart + text.length > start) {
      let at = runStart;
      let { step } = first;
      for (const character of text) {
        if (start <= at && at < end) characters.push({ author: first.author, step });
        at += character.length;
        step++;
      }
    }
    runStart += text.length;
  }
  return characters;
}
