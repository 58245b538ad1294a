import { expect, test } from "vitest";
import { Reviewer } from "./support/reviewer";
import { Writing } from "./support/writing";

const SEED = Number(process.env.SEED);
const TIMES = Number(process.env.TIMES ?? 1);

test("a review that puts off nearly all its work, while more edits come, ends with the same cards", () => {
  for (let seed = SEED; seed < SEED + 150 * TIMES; seed++) {
    const writing = new Writing(seed);
    const draft = Array.from({ length: 5 }, () => writing.sentence()).join(" ");
    const first = new Reviewer("ana").rewrite(`[|${draft}]`);
    const writers = [first, ...["ben", "cleo"].map((user) => new Reviewer(user).receive(first))];
    const slow = new Reviewer("slow", 400, undefined, { share: 1 });
    for (let edit = 0; edit < 14; edit++) {
      const writer = writing.pick(writers);
      if (writing.below(4) === 0) writer.receive(writing.pick(writers));
      writer.seconds += 2;
      for (const [from, to, text] of writing.edit(writer.text))
        writer.splice(from, to - from, text);
      if (writing.below(2) === 0) slow.receive(writing.pick(writers));
      for (let steps = writing.below(30); steps > 0; steps--) slow.review.step();
    }

    expect(slow.receive(...writers).summary(), `seed ${seed}`).toEqual(
      new Reviewer("late").receive(...writers).summary(),
    );
  }
});

test("in a sentence too crowded to be read whole, screens that got its keys in other orders list the same steps", () => {
  for (let seed = SEED; seed < SEED + 3 * TIMES; seed++) {
    const writing = new Writing(seed);
    const first = new Reviewer("w").rewrite(`[|${"votes ".repeat(150)}]`);
    const writers = [..."abcdef"].map((user) => new Reviewer(user).receive(first));
    const follower = new Reviewer("follower");
    for (let turn = 0; turn < 40; turn++) {
      const writer = writing.pick(writers);
      if (writing.below(3) === 0) writer.receive(writing.pick(writers));
      writer.seconds += 2;
      let at = writing.below(writer.text.length);
      const kind = writing.pick(["type", "type", "delete", "backspace"]);
      for (let keys = writing.pick([1, 3, 9, 90]); keys > 0; keys--) {
        if (kind === "type") writer.splice(at++, 0, "7");
        else if (kind === "delete" && at < writer.text.length) writer.splice(at, 1, "");
        else if (at > 0) writer.splice(--at, 1, "");
        follower.receive(writer);
        // A colleague writes into the run while it is still growing.
        const other = writing.pick(writers);
        if (other === writer || writing.below(12) > 0) continue;
        const there = other.receive(writer).replica.positionOf(writer.replica.caretAt(at)) ?? 0;
        if (there > 3) other.splice(there - 3, writing.below(2), "x");
        follower.receive(other);
      }
      follower.cards();
    }
    const late = new Reviewer("late").receive(...writers.toReversed());

    expect(follower.summary(), `seed ${seed}`).toEqual(late.summary());
    // A reading is bounded by pieces, so it is the same everywhere only if they are.
    expect(pieces(follower), `seed ${seed}`).toEqual(pieces(late));
  }
});

function pieces({ replica }: Reviewer): number[] {
  const sizes: number[] = [];
  const start = replica.caretAt(1).left ?? expect.fail("no text");
  for (const way of ["previous", "next"] as const)
    replica.walk(start, way, { isPast: () => false }, ({ size }) => sizes.push(size) > 0);
  return sizes;
}
