import type { Author, Id, ReadonlyReplica, SectionRange, Step, Way } from "../../laptop";
import type { Card } from "./card-set";
import { REACHES, SPAN_COST } from "./reach";
import type { Range } from "./sentences";
import { groupBy, had, stepOf } from "./steps";
import { readBetween, readBeyond, type Versions } from "./surroundings";
import { type Fragment, firstOf, hull, overlap, stands, textOf, Weave } from "./weave";
import type { Letters } from "./wording-styles";
import type { WriterOf } from "./writers";

/** A card shows the wordings of this many writers, the latest first, and of no larger passage. */
const MAX_WRITERS = 8;
const MAX_STRETCHES = 4_096;

export interface Splice extends Range {
  readonly insert: string;
  /** The deleted characters that `insert` types again. */
  readonly letters: readonly Letters[];
}

/** Words that somebody typed or deleted. */
export interface Change {
  readonly user: string;
  readonly did: "typed" | "deleted";
  readonly text: string;
}

/** How a card's sentences read on one writer's screen. */
export interface Wording {
  /** More than one if their screens read the same. */
  readonly users: readonly string[];
  /** The last step of the first of them. */
  readonly screen: Step;
  readonly text: string;
  /** The characters that `text` is made of. */
  readonly letters: readonly Letters[];
  /** What makes the story read so. None if it does. */
  readonly splices: readonly Splice[];
  /** Each change that the splices undo, unless the card shows it in its own writer's wording. */
  readonly undoes: readonly Change[];
}

/**
 * What each writer in a card had on screen, at the end of their last burst of typing in it. All the
 * wordings run between the same two characters. Those are inside no sentence, and inside no change, on
 * any of the screens or in the story as it is now. So keeping one leaves no part of another behind.
 */
export function wordingsOf(
  replica: ReadonlyReplica,
  card: Card,
  writerOf: WriterOf = ({ user }) => user,
): Wording[] {
  const screens = screensOf(replica, card, writerOf);
  // A step's label has a bit for each screen that had it. The highest is for the story as it is now.
  const now = 1 << screens.length;
  const all = 2 * now - 1;
  const labelOf = (step: Step) =>
    screens.reduce((bits, screen, at) => bits | (Number(had(replica, screen, step)) << at), now);
  const versions: Versions = {
    isPast: (step) => labelOf(step) === all,
    roleOf: ({ length, typedLast, deleted }) => {
      if (length > 0) return labelOf(typedLast) === all ? "steady" : "varying";
      return deleted.some(versions.isPast) ? "absent" : "varying";
    },
  };
  const inside = readBetween(replica, card, versions, MAX_STRETCHES);
  if (inside.isCut) return [];
  const beyond = (character: Id, way: Way) => {
    // Wordings are read afresh each time, and all screens with the same edits have the same stretches.
    let room: number = REACHES[1];
    return readBeyond(replica, character, way, versions, ({ size, deleted }, role) => {
      room -= size + (role === "steady" ? 0 : SPAN_COST * (1 + deleted.length));
      return room > 0;
    }).stretches;
  };
  const [before, after] = [beyond(card.first, "previous"), beyond(card.last, "next")];
  const weave = new Weave(before.concat(inside.stretches, after), labelOf);
  const shownBy = (bit: number) => (each: Fragment) => stands(each, (label) => (label & bit) !== 0);

  const bits = [...screens.map((_, at) => 1 << at), now];
  const sentences = bits.flatMap((bit) => weave.sentences(shownBy(bit)));
  const own = hull([card.first, card.last].map((end) => weave.offsetsOf(end) as Range));
  const fragments = weave.within(
    widened(own, sentences.concat(differences(weave, bits.map(shownBy)))),
  );

  const wordings = screens.map((screen, at) => {
    const shown = fragments.filter(shownBy(1 << at));
    return { screen, text: textOf(shown), shows: shownBy(1 << at) };
  });
  const present = textOf(fragments.filter(shownBy(now)));
  const isShown = (step: Step) =>
    wordings.some(
      ({ screen }) =>
        writerOf(screen.author) === writerOf(step.author) && had(replica, screen, step),
    );
  return [...groupBy(wordings, ({ text }) => text)].map(([text, same]) => {
    const { shows, screen } = same[0] as (typeof same)[number];
    const wrong = text === present ? [] : fragments.filter((it) => shows(it) !== shownBy(now)(it));
    return {
      users: [...new Set(same.map(({ screen }) => writerOf(screen.author)))],
      screen,
      text,
      letters: fragments.filter(shows).map((it) => ({ first: firstOf(it), text: it.text })),
      splices: splicesToggling(replica, wrong),
      undoes: changesBehind(wrong, isShown, writerOf),
    };
  });
}

/**
 * In the same order on every replica, so two people who keep one wording keep the same characters. Each visit to
 * a story is another author, so a screen is left out if its writer had all of it on a later one.
 */
function screensOf(replica: ReadonlyReplica, card: Card, writerOf: WriterOf): Step[] {
  const { history } = replica;
  const ends = new Map<Author, number>();
  for (const { author, to } of card.steps) ends.set(author, to);
  // Whoever undoes what had settled a card goes back to their side of it.
  for (const { edit, claimed, reason } of card.clashes)
    for (const { author, to } of claimed)
      if (reason === "undo" && author === edit.author) ends.set(author, to);
  const lamportOf = ({ burst }: Step) => history.causalIndex.lamport(burst);
  const byAuthor = (a: Step, b: Step) => (a.author.key < b.author.key ? -1 : 1);
  const latestFirst = [...ends]
    .map(([author, end]) => {
      const log = history.logs.of(author);
      const burst = log.burstOf((history.transactionOf(author, end - 1)?.to ?? end) - 1);
      return stepOf(replica, author, log.startOf(burst + 1) - 1);
    })
    .sort((a, b) => lamportOf(b) - lamportOf(a) || byAuthor(a, b));
  const screens: Step[] = [];
  for (const screen of latestFirst) {
    const supersedes = (later: Step) =>
      writerOf(later.author) === writerOf(screen.author) && had(replica, later, screen);
    if (screens.length < MAX_WRITERS && !screens.some(supersedes)) screens.push(screen);
  }
  return screens.sort(byAuthor);
}

/** The ranges between the characters that all the versions show. */
function differences(weave: Weave, versions: readonly ((each: Fragment) => boolean)[]): Range[] {
  const ranges: Range[] = [];
  for (const fragment of weave.fragments) {
    if (versions.every((shows) => shows(fragment))) continue;
    const last = ranges.at(-1)?.to === fragment.from ? ranges.pop() : undefined;
    ranges.push({ from: (last ?? fragment).from, to: fragment.to });
  }
  return ranges;
}

/** The least range around `range` whose ends are inside none of `wholes`. */
function widened(range: Range, wholes: readonly Range[]): Range {
  const wider = hull(wholes.filter((each) => overlap(each, range)).concat(range));
  return wider.to - wider.from > range.to - range.from ? widened(wider, wholes) : range;
}

/** Who typed those of the fragments that stand, and who deleted the others. */
function changesBehind(
  fragments: readonly Fragment[],
  isShown: (step: Step) => boolean,
  writerOf: WriterOf,
): Change[] {
  const changes: Change[] = [];
  let end = -1;
  for (const { stretch, index, text, from, to } of fragments) {
    const did = stretch.length > 0 ? "typed" : "deleted";
    const steps = stretch.stepsOn(index).slice(did === "typed" ? 0 : 1);
    if (steps.some(isShown)) continue;
    const user = writerOf((steps[0] as Step).author);
    const last = changes.at(-1);
    const joins = end === from && last?.user === user && last.did === did;
    changes.push({ user, did, text: (joins ? changes.pop()?.text : "") + text });
    end = to;
  }
  return changes;
}

/** Deletes those of the fragments that stand, and types the others again. */
function splicesToggling(replica: ReadonlyReplica, fragments: readonly Fragment[]): Splice[] {
  const splices: Splice[] = [];
  for (const fragment of fragments) {
    const isWanted = fragment.stretch.length === 0;
    const { from } = replica.rangeOf(firstOf(fragment), firstOf(fragment)) as SectionRange;
    // Touching splices are made one, since an editor may reorder inserts at one position.
    const last = splices.at(-1)?.to === from ? splices.pop() : undefined;
    splices.push({
      from: last?.from ?? from,
      to: isWanted ? from : from + fragment.text.length,
      insert: (last?.insert ?? "") + (isWanted ? fragment.text : ""),
      letters: (last?.letters ?? []).concat(
        isWanted ? { first: firstOf(fragment), text: fragment.text } : [],
      ),
    });
  }
  return splices;
}
