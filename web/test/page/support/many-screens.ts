/** One seeded story, on screens that got its edits in different ways. */
import type { Pacing } from "../../../src/page/review/clash-search";
import { REACHES } from "../../../src/page/review/reach";
import { beginBulkMerge } from "../../text/support/bulk";
import { lacking, pages } from "../../text/support/random-writers";
import { Reviewer } from "./reviewer";
import { type Draft, draftOf, takeTurn } from "./turns";
import { Writing } from "./writing";

const SWEEPS: Pacing = { mostLooks: () => 0, leastEra: 1 };
const JUDGES_SINGLY: Pacing = { mostLooks: () => Infinity, manyNeighbours: Infinity };
const JUDGES_TOGETHER: Pacing = { mostLooks: () => Infinity, manyNeighbours: 1 };

export interface Shape extends Draft {
  readonly writers: number;
  readonly turns: number;
  /** One turn in so many begins with a colleague's edits. */
  readonly hearsEvery: number;
  /** Whether each writer begins by deleting about the same characters. */
  readonly areRivals?: boolean;
}

function screen(pacing?: Pacing): Reviewer {
  return new Reviewer("screen", 400, undefined, pacing);
}

/** A long cut, a long replacement, a paste with sentence ends of its own, or a long run of keys. */
function takeLongTurn(writing: Writing, writer: Reviewer, onKey: () => void): void {
  const { replica } = writer;
  const whole = (at: number) =>
    replica.positionOf(replica.caretAt(Math.min(at, replica.length))) ?? 0;
  const from = whole(writing.below(replica.length + 1));
  const cut = whole(from + writing.below(REACHES[0])) - from;
  const words = () =>
    Array.from({ length: 1 + writing.below(REACHES[0] / 16) }, () => writing.sentence()).join(
      writing.pick([" ", "\n"]),
    );
  writer.seconds += 2;
  const kind = writing.below(4);
  if (kind < 2) writer.splice(from, cut, kind === 0 ? "" : writing.word());
  else if (kind === 2) writer.splice(from, 0, words());
  else
    for (const [index, key] of [...words().slice(0, 80)].entries()) {
      writer.splice(from + index, 0, key);
      onKey();
    }
}

/** The story after somebody who has seen all of it has typed between every two characters, and deleted that again. */
function shattered(story: Reviewer): Reviewer {
  const copy = screen().receive(story);
  const { replica } = copy;
  const splitter = new Reviewer("splitter", Infinity).receive(story);
  splitter.seconds = 1e6;
  for (let at = replica.length - 1; at > 0; at--) {
    if (replica.positionOf(replica.caretAt(at)) !== at) continue;
    splitter.splice(at, 0, "x");
    splitter.splice(at, 1, "");
  }
  return copy.receive(splitter);
}

export function screensOf(seed: number, shape: Shape): Record<string, Reviewer> {
  const writing = new Writing(seed);
  const first = draftOf(writing, shape);
  const writers = Array.from({ length: shape.writers }, (_, index) =>
    new Reviewer(`u${index}`, writing.pick([0, 400])).receive(first),
  );
  const live = screen(JUDGES_SINGLY);
  const contested = shape.areRivals ? writing.below(first.text.length - 12) : 0;
  for (const writer of shape.areRivals ? writers : []) {
    const [at, length] = [Math.max(0, contested - writing.below(3)), 4 + writing.below(6)];
    const manner = writing.pick(["cut", "replace", "delete", "backspace"]);
    writer.seconds += 5;
    if (manner === "cut" || manner === "replace")
      writer.splice(at, length, manner === "cut" ? "" : "z");
    else
      for (let key = 1; key <= length; key++) {
        writer.splice(manner === "delete" ? at : at + length - key, 1, "");
        live.receive(writer).cards();
      }
    live.receive(writer).cards();
  }
  for (let turn = 0; turn < shape.turns; turn++) {
    const writer = writing.pick(writers);
    const onKey = () => {
      live.receive(writer).cards();
      // A colleague gets half of a run.
      if (writing.below(20) === 0) writing.pick(writers).receive(writer);
    };
    if (writing.below(shape.hearsEvery) === 0) writer.receive(writing.pick(writers));
    if (writing.below(5) === 0) takeLongTurn(writing, writer, onKey);
    else takeTurn(writing, writer, writers, onKey);
    onKey();
  }
  const inAnyOrder = (pacing: Pacing) => {
    const follower = screen(pacing);
    const { replica } = follower;
    while (replica.history.steps < live.replica.history.steps) {
      const source = writing.pick(writers).replica;
      const edits = lacking(replica, source, writing.pick([1, 1, 100]));
      for (const edit of edits) replica.apply(edit);
      // As in a page, a transaction is applied whole.
      const { author, number = 0 } = edits.at(-1) ?? {};
      const rest = author && source.history.transactionOf(author, number);
      if (rest)
        for (const edit of source.history.editsOf(author, replica.history.count(author), rest.to))
          replica.apply(edit);
      follower.cards();
    }
    return follower;
  };
  const inBulk = screen().receive(writing.pick(writers));
  inBulk.cards();
  beginBulkMerge(inBulk.replica, pages(live.replica, 500))();
  return {
    "key by key": live,
    "in any order": inAnyOrder(JUDGES_SINGLY),
    "in any order, in groups": inAnyOrder(JUDGES_TOGETHER),
    "in any order, in sweeps": inAnyOrder({ mostLooks: () => 1 }),
    "merged in bulk": inBulk,
    reloaded: screen().receive(...writers.toReversed()),
    "reloaded and swept": screen(SWEEPS).receive(...writers),
    "a writer's": writing.pick(writers).receive(live),
    "split everywhere": shattered(live),
  };
}
