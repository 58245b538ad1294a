/** Seeded drafts, and what writers do to them. */
import { Reviewer } from "./reviewer";
import type { Writing } from "./writing";

/** What makes or unmakes the end of a sentence, and a character of two units. */
const ODDITIES = [
  ...'..  \n!?")a5Z。」、😀',
  " Mr",
  " no",
  ". ",
  "? ",
  "U.S",
  "…",
  " words go here",
];

export interface Draft {
  readonly sentences: number;
  /** What follows each sentence of the draft, in place of its full stop. */
  readonly ends: readonly string[];
}

/** One turn at the keyboard: an edit, some keys, a claim, a check or a Keep. */
export function takeTurn(
  writing: Writing,
  writer: Reviewer,
  writers: readonly Reviewer[],
  onKey?: () => void,
): void {
  const { replica } = writer;
  const whole = (at: number) =>
    replica.positionOf(replica.caretAt(Math.min(at, replica.length))) ?? 0;
  const splice = (from: number, to: number, text: string) =>
    writer.splice(whole(from), whole(to) - whole(from), text);
  let at = whole(writing.below(replica.length + 1));
  writer.seconds += writing.pick([0.1, 2, 15]);
  const kind = writing.below(40);
  if (kind === 0) writer.claim([writing.pick(writers.filter((it) => it !== writer))], 3);
  if (kind === 1) {
    const cards = writer.cards().filter(() => writing.below(2) === 0);
    writer.check(writing.below(2) === 0, cards);
  } else if (kind === 2) {
    const [user] = writer.wordings()[0]?.users ?? [];
    if (user) writer.keep(user, writing.below(2) === 0);
  } else if (kind < 5) {
    replica.transact(writer.author, writer.seconds, () => {
      for (let parts = 0; parts < 3; parts++, at += writing.below(30))
        splice(at, at + writing.below(4), writing.pick(ODDITIES));
    });
  } else if (kind < 12) {
    for (const [from, to, text] of writing.edit(writer.text)) splice(from, to, text);
  } else {
    const manner = writing.pick(["type", "type", "type", "delete", "backspace"]);
    for (let keys = writing.pick([1, 1, 1, 3, 9]); keys > 0; keys--) {
      const key = writing.pick([writing.pick(ODDITIES), "k", "k", "k"]);
      if (manner === "type") splice(at, at, key);
      else if (manner === "delete") splice(at, at + 1, "");
      else splice(Math.max(0, at - 1), at, "");
      at = manner === "backspace" ? Math.max(0, at - 1) : at + (manner === "type" ? key.length : 0);
      onKey?.();
    }
  }
}

export function draftOf(writing: Writing, { sentences, ends }: Draft): Reviewer {
  const first = new Reviewer("first");
  const sentence = () =>
    `${writing.sentence().slice(0, -1)} ${writing.word()}${writing.pick(ends)}`;
  first.splice(0, 0, Array.from({ length: sentences }, sentence).join(""));
  return first;
}
