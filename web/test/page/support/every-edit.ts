/**
 * Judges every edit by itself, and joins the clashes that overlap. It shares `judge` with the product, so it shows
 * only that the search and the sweep agree with that. `screen-oracle.ts` checks the judging, and the statuses are its own.
 */
import { type Clash, judge } from "../../../src/page/review/clashes";
import { EditRun } from "../../../src/page/review/edit-run";
import { ShiftedLines } from "../../../src/page/review/shifted-lines";
import { joined, StepSet } from "../../../src/page/review/steps";
import { Reviewer, spelled } from "./reviewer";
import { STATUSES, StatusOracle } from "./status-oracle";

/** As `Reviewer.summary`, for a story whose cards are all in its body. */
export function summaryByEveryEdit(of: Reviewer): string[] {
  const { replica, annotations } = new Reviewer("oracle").receive(of);
  const { history } = replica;
  annotations.read();
  const shifted = new ShiftedLines(replica);
  for (const put of shifted.putsBetween(new Map(), history.version())) shifted.add(put);
  const clashes: Clash[] = [];
  const judged = new StepSet();
  for (const [author, count] of history.version()) {
    for (let step = 0; step < count; step++) {
      if (judged.has({ author, from: step, to: step + 1 })) continue;
      if (!history.characterOf(author, step)) continue;
      for (const { own, clash } of judge(
        new EditRun(replica, annotations, author, step),
        shifted,
      )) {
        for (const range of own) judged.add(range);
        if (clash) clashes.push(clash);
      }
    }
  }
  clashes.sort((a, b) => +replica.precedes(b.first, a.first) - +replica.precedes(a.first, b.first));
  const oracle = new StatusOracle(replica);
  const statuses = new Map(clashes.map((it) => [it, oracle.ofClash(it.own.concat(it.others))]));
  const filed = STATUSES.flatMap((status) => {
    const cards: (Pick<Clash, "first" | "last"> & { all: Clash[] })[] = [];
    for (const clash of clashes) {
      if (statuses.get(clash) !== status) continue;
      const card = cards.at(-1);
      if (!card || replica.precedes(card.last, clash.first)) cards.push({ ...clash, all: [clash] });
      else {
        card.all.push(clash);
        if (replica.precedes(card.last, clash.last)) Object.assign(card, { last: clash.last });
      }
    }
    return cards.map(({ first, last, all }) => {
      const steps = joined(all.flatMap(({ own, others }) => own.concat(others)));
      return {
        first,
        status: oracle.ofCard(status, steps),
        from: replica.rangeOf(first, first)?.from ?? 0,
        to: replica.rangeOf(last, last)?.to ?? 0,
        steps,
      };
    });
  });
  filed.sort((a, b) => +replica.precedes(b.first, a.first) - +replica.precedes(a.first, b.first));
  return STATUSES.flatMap((status) => filed.filter((card) => card.status === status)).map(spelled);
}
