import { expect, test } from "vitest";
import { Author, Replica } from "../../src/text";
import { deleteEdit, insertEdit } from "../../src/text/edit/edit";
import { idRange } from "../../src/text/edit/id";
import { Writing } from "../page/support/writing";

const SEED = Number(process.env.SEED);
const STAMP = { epochSeconds: 0, saw: [], transactionSteps: 0 };
const LENGTH = 700;
const TYPIST = Author.of("typist", "0000000000000001");

test("a walk gives each character once, with every delete that hit it, however many there are and as they grow", () => {
  for (let seed = SEED; seed < SEED + 10; seed++) {
    const writing = new Writing(seed);
    const replica = new Replica();
    replica.apply(insertEdit(TYPIST, 0, STAMP, undefined, "right", "x".repeat(LENGTH)));
    const expected = Array.from({ length: LENGTH }, (): string[] => []);
    for (let cut = 0; cut < 50; cut++) {
      const author = Author.of(`u${cut}`, "0000000000000001");
      const start = writing.below(LENGTH);
      for (let from = start, part = 0; part < 2 && from < LENGTH; part++) {
        const to = Math.min(LENGTH, from + 1 + writing.below(writing.pick([3, 70, 500])));
        const stamp = part === 0 ? STAMP : undefined;
        replica.apply(deleteEdit(author, from - start, stamp, idRange(TYPIST, from, to), false));
        for (; from < to; from++) expected[from]?.push(`${author.user} ${from - start}`);

        const [origin, way] = [writing.below(LENGTH), writing.pick(["next", "previous"] as const)];
        const found = new Map<number, string>();
        replica.walk({ author: TYPIST, number: origin }, way, { isPast: () => false }, (each) => {
          const first = each.typed.step;
          if (found.size === 0) expect(first <= origin && origin < first + each.size).toBe(true);
          for (let index = 0; index < each.size; index++) {
            const deletes = each
              .stepsOn(index)
              .slice(1)
              .map((it) => `${it.author.user} ${it.step}`);
            if (found.has(first + index)) expect.fail("a character came twice");
            found.set(first + index, deletes.sort().join());
          }
          return true;
        });
        const numbers = [...expected.keys()].filter((it) =>
          way === "next" ? it >= origin : it <= origin,
        );
        expect(
          numbers.map((it) => found.get(it)),
          `seed ${seed}`,
        ).toEqual(numbers.map((it) => expected[it]?.toSorted().join()));
      }
    }
  }
});
