import { expect, test } from "vitest";
import { Author, type Edit, Replica } from "../../src/text";
import { insertEdit } from "../../src/text/edit/edit";
import { Writing } from "../page/support/writing";

const SEED = Number(process.env.SEED);
const TIMES = Number(process.env.TIMES ?? 1);
const CROWD = 600;
const REGULARS = 12;

test("with more unseen authors than a blind spot lists, two steps are still unaware exactly if no stamps join them", () => {
  for (let seed = SEED; seed < SEED + 6 * TIMES; seed++) {
    const writing = new Writing(seed);
    const authors = Array.from({ length: REGULARS + 2 * CROWD }, (_, at) =>
      Author.of(`u${at}`, "0000000000000001"),
    );
    const replica = new Replica();
    const edits: Edit[] = [];
    const ancestors: bigint[] = [];
    const regulars: number[] = [];
    const lastOf = new Map<Author, number>();
    const write = (author: Author, seen: readonly number[]) => {
      const named = new Map(seen.toSorted((a, b) => a - b).map((at) => [edits[at]?.author, at]));
      named.delete(author);
      const saw = [...named.values()]
        .map((at) => edits[at] as Edit)
        .map(({ author, number }) => ({ author, number }));
      const parents = [...named.values(), lastOf.get(author) ?? []].flat();
      const stamp = { epochSeconds: 0, saw, transactionSteps: 0 };
      const edit = insertEdit(
        author,
        replica.history.count(author),
        stamp,
        undefined,
        "right",
        "x",
      );
      replica.apply(edit);
      ancestors.push(
        parents.reduce((all, at) => all | (ancestors[at] as bigint), 1n << BigInt(edits.length)),
      );
      lastOf.set(author, edits.push(edit) - 1);
    };
    for (const stranger of authors.slice(REGULARS)) {
      write(
        stranger,
        writing.below(20) === 0 && regulars.length > 0 ? [writing.pick(regulars)] : [],
      );
      if (writing.below(4) > 0) continue;
      // Now and then a regular has seen hundreds of the strangers, and so has room in its blind spot again.
      const many =
        writing.below(60) === 0 ? edits.map((_, at) => at).filter(() => writing.below(4) > 0) : [];
      const few = regulars.slice(-8).filter(() => writing.below(8) === 0);
      const regular = authors[writing.below(REGULARS)] as Author;
      // A stamp names at most 16.
      while (many.length > 0) write(regular, many.splice(0, 16));
      write(regular, few);
      regulars.push(edits.length - 1);
    }
    const stepAt = (at: number) => {
      const { author, number } = edits[at] as Edit;
      return { author, step: number, burst: replica.history.logs.of(author).burstOf(number) };
    };

    expect(replica.history.causalIndex.count).toBe(edits.length);
    const wrong = Array.from({ length: 20_000 }, () => [
      writing.pick(regulars),
      writing.below(2) === 0 ? writing.pick(regulars) : writing.below(edits.length),
    ]).filter(([a = 0, b = 0]) => {
      const had = (((ancestors[Math.max(a, b)] as bigint) >> BigInt(Math.min(a, b))) & 1n) === 1n;
      return replica.wereUnaware(stepAt(a), stepAt(b)) === had;
    });
    expect(wrong.slice(0, 3), `seed ${seed}`).toEqual([]);
  }
});
