import { expect } from "vitest";

/** Gives letters of which no two are alike, so that each can be followed through an edit. */
export function freshLetters(): (shape: string) => string {
  let next = 0x100;
  return (shape) => shape.replace(/x/g, () => String.fromCharCode(next++)).replaceAll("|", "\t");
}

/** The shapes of what is typed or pasted, with an x for each letter. */
export const CLIPBOARDS = ["x", "x\n", "x|x", "x|x\n", "|x", "x|", "x|x|x", "x|x\nx|x\n", "x\nx"];

function places(text: string): Map<string, { row: number; column: number }> {
  return new Map(
    text
      .split(/\r?\n/)
      .flatMap((line, row) =>
        line
          .split("\t")
          .flatMap((cell, column) => [...cell].map((letter) => [letter, { row, column }] as const)),
      ),
  );
}

/** Judges one action in a table by where each letter was and is. It knows nothing of how edits are fitted. */
export function expectCellsKept(before: string, after: string, brought: string, story = ""): void {
  const [was, is] = [places(before), places(after)];
  const faults = new Set<string>();
  for (const [letter, now] of is) {
    const old = was.get(letter);
    if (!old) continue;
    if (old.column !== now.column) faults.add("a column shifted");
    for (const [other, { row, column }] of is) {
      const otherOld = was.get(other);
      if (otherOld && (otherOld.row === old.row) !== (row === now.row))
        faults.add("rows were joined or split");
      if (!otherOld && /[\t\n]/.test(brought) && row === now.row && column === now.column)
        faults.add("a pasted cell joined another");
    }
  }
  expect([...faults], JSON.stringify({ before, brought, after, story })).toEqual([]);
}
