import { expect, test } from "vitest";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

test("an action may change 300,000 separately typed pieces, and no more", async () => {
  const { story } = await (await new LaptopFixture().tab(new Machine(undefined, "a1"))).open(
    "budget",
  );
  // Each goes before the last, so they are three pieces.
  for (const piece of ["guilty", "not ", "Verdict: "]) story.insert(0, piece);
  const inserts = Array.from({ length: 299_998 }, () => ({ from: 0, to: 0, inserted: 1 }));
  const deleting = (text: string) => [...inserts, { from: 0, to: text.length, inserted: 0 }];

  expect(story.excessOf(deleting("Verdict: not "))).toBeUndefined();
  expect(story.excessOf(deleting("Verdict: not g"))).toContain("300,000");
});
