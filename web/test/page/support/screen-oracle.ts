/**
 * An oracle for cards that reads no stamp and no tombstone. It plays a random story, records what each
 * writer really had on screen at each edit, and holds the cards to that record. Of the review it uses only
 * the rule for where a sentence ends, which `sentences.test.ts` checks.
 */
import type { Pacing } from "../../../src/page/review/clash-search";
import { sentencesOf } from "../../../src/page/review/sentences";
import type { Author, Edit, Version } from "../../../src/text";
import { Reviewer } from "./reviewer";
import { STATUSES } from "./status-oracle";
import { Writing } from "./writing";

export interface Shape {
  readonly writers: number;
  /** With 0, stamps are the poorest that the format allows a laptop. */
  readonly reach: 0 | 400;
  readonly edits: number;
  /** For those who read the story, and so which of the two judges they use. */
  readonly pacing?: Pacing;
}

export type Rule =
  | "a sentence that nobody wrote has a card"
  | "a change and an unaware delete in its sentence share a card"
  | "two insertions into one gap share a card"
  | "every card has two edits that were unaware of each other"
  | "a wording is whole sentences of a screen that its writer had"
  | "keeping a wording leaves that wording"
  | "the order of arrival changes no card"
  | "a check covers only what its checker had"
  | "a card is as far as the best check that had both its sides"
  | "editing on closes no card"
  | "an editor's check closes every card";

/** One key or one transaction, as its writer saw it. */
interface Act {
  readonly author: Author;
  readonly step: number;
  readonly end: number;
  readonly edits: readonly Edit[];
  readonly had: Version;
  /** The characters of the sentences that it changed, before and after. */
  readonly changed: ReadonlySet<string>;
  readonly deleted: readonly string[];
  /** If it only inserted, the characters on each side. */
  readonly gap: string | undefined;
}

/** The rules that the story of this seed breaks. */
export function brokenRules(seed: number, shape: Shape): Rule[] {
  const story = new RecordedStory(seed, shape);
  const reader = (user: string) => new Reviewer(user, 400, undefined, shape.pacing);
  const late = reader("late").receive(...story.writers);
  const cards = late.cards();
  const broken = new Set<Rule>();
  const require = (rule: Rule, holds: boolean) => holds || broken.add(rule);

  for (const [key, { from, to }] of sentencesOn(late)) {
    const hasCard = cards.some((card) => card.from < to && card.to > from);
    require("a sentence that nobody wrote has a card", story.written.has(key) || hasCard);
  }

  const actsIn = (reviewer: Reviewer, status: (typeof STATUSES)[number] = "unchecked") =>
    reviewer.cards(status).map(({ steps }) => {
      const isListed = ({ author, step, end }: Act) =>
        steps.some((each) => each.author === author && each.from < end && step < each.to);
      return new Set(story.acts.filter(isListed));
    });
  const listed = actsIn(late);
  // An editor checks every card at some moment, and then gets the rest of the story.
  const editor = reader("editor").receive(story.first);
  for (let acts = seed % (story.acts.length + 1); acts > 0; acts--) story.deliverOne(editor);
  const checked = editor.check(true).replica.history.version();
  editor.cards();
  const reopened = actsIn(editor.receive(...story.writers));
  const wasChecked = ({ author, step }: Act) => step < (checked.get(author) ?? 0);
  // A reporter and another editor do the same, each at a moment of their own, and nobody hears of the others' checks.
  const checkers = [1, 2].map((level) => {
    const checker = reader(`checker${level}`).receive(story.first);
    for (let acts = (seed * (2 + level)) % (story.acts.length + 3); acts > 0; acts--)
      story.deliverOne(checker);
    return { level, checker: checker.check(level === 2), had: checker.replica.history.version() };
  });
  const desk = reader("desk").receive(...story.writers, ...checkers.map(({ checker }) => checker));
  const byLevel = STATUSES.map((status) => actsIn(desk, status));
  const bestCheckOf = (...acts: Act[]) =>
    Math.max(
      0,
      ...checkers
        .filter(({ had }) => acts.every((it) => it.step < (had.get(it.author) ?? 0)))
        .map(({ level }) => level),
    );
  require("a card is as far as the best check that had both its sides", byLevel
    .slice(0, bestCheckOf(...story.acts))
    .flat().length === 0);
  for (const a of story.acts) {
    for (const b of story.acts.filter((each) => wereUnaware(a, each))) {
      const share = (all: Set<Act>[]) => all.some((acts) => acts.has(a) && acts.has(b));
      if (b.deleted.some((id) => a.changed.has(id)))
        require("a change and an unaware delete in its sentence share a card", share(listed));
      else if (a.gap && a.gap === b.gap)
        require("two insertions into one gap share a card", share(listed));
      else continue;
      require("a check covers only what its checker had", (wasChecked(a) && wasChecked(b)) ||
        share(reopened));
      require("a card is as far as the best check that had both its sides", share(
        byLevel.slice(0, bestCheckOf(a, b) + 1).flat(),
      ));
    }
  }

  // Poor stamps may hide that a writer had something, which only these rules would notice.
  for (const [index, card] of shape.reach > 0 ? cards.entries() : []) {
    const acts = [...(listed[index] ?? [])];
    const hasPair = acts.some((a) => acts.some((b) => wereUnaware(a, b)));
    require("every card has two edits that were unaware of each other", hasPair);
    for (const wording of late.wordings(card)) {
      const wasHad = wording.users.every((user) => story.hadOnScreen(user, wording.text.trim()));
      require("a wording is whole sentences of a screen that its writer had", wasHad);
      require("keeping a wording leaves that wording", late
        .textWith(wording)
        .includes(wording.text));
    }
  }

  const follower = reader("follower").receive(story.first);
  while (story.deliverOne(follower)) follower.cards();
  require("the order of arrival changes no card", follower.summary().join() ===
    late.summary().join());
  for (let edits = 0; edits < 3; edits++) story.edit(follower);
  const later = reader("later").receive(follower);
  const stillListed = new Set(actsIn(later).flatMap((acts) => [...acts]));
  const isKept = listed.every((acts) => [...acts].every((act) => stillListed.has(act)));
  require("editing on closes no card", isKept);
  const isClosed = later
    .receive(follower.check(true))
    .summary()
    .every((it) => it.startsWith("cleared"));
  require("an editor's check closes every card", isClosed);
  return [...broken];
}

class RecordedStory {
  readonly writers: Reviewer[];
  readonly first = new Reviewer("first");
  readonly acts: Act[] = [];
  /** Each sentence that some edit left on its writer's screen. */
  readonly written: Set<string>;
  readonly #screens: { user: string; text: string }[] = [];
  readonly #writing: Writing;

  constructor(seed: number, { writers, reach, edits }: Shape) {
    const writing = new Writing(seed);
    const paragraph = () => `${writing.sentence()} ${writing.sentence()}`;
    const draft = Array.from({ length: Math.max(3, writers) }, paragraph);
    const { first } = this;
    first.splice(0, 0, draft.join(writing.pick(["\n", "\n\n", " "])));
    this.#writing = writing;
    this.written = new Set(sentencesOn(first).keys());
    this.writers = Array.from({ length: writers }, (_, i) =>
      new Reviewer(`u${i}`, reach).receive(first),
    );
    for (let left = 2 + writing.below(edits); left > 0; left--) {
      const writer = writing.pick(this.writers);
      if (writing.below(3) === 0)
        writer.receive(...(writing.below(4) ? [writing.pick(this.writers)] : this.writers));
      else if (writing.below(4) === 0)
        for (let acts = writing.below(12); acts > 0; acts--) this.deliverOne(writer);
      this.edit(writer);
    }
  }

  /** Gives a reader any one act that could come next, and returns false if there is none. */
  deliverOne({ replica }: Reviewer): boolean {
    const { history } = replica;
    const ready = this.acts.filter(
      ({ author, step, had }) =>
        history.count(author) === step && [...had].every(([other, n]) => history.count(other) >= n),
    );
    if (ready.length > 0)
      for (const edit of this.#writing.pick(ready).edits) replica.apply(edit, []);
    return ready.length > 0;
  }

  hadOnScreen(user: string, words: string): boolean {
    return this.#screens.some(({ user: owner, text }) => {
      if (owner !== user || !text.includes(words)) return false;
      const all = sentencesOf(text);
      const endsAt = (end: number) => all.some(({ to }) => to === end);
      return (
        words === "" ||
        all.some(({ from }) => text.startsWith(words, from) && endsAt(from + words.length))
      );
    });
  }

  edit(writer: Reviewer): void {
    const writing = this.#writing;
    writer.seconds += writing.pick([1, 15, 100, 5_000]);
    const manner = writing.pick(["key by key", "in two edits", "in one edit"]);
    const splice = (from: number, to: number, text: string) => {
      if (manner === "in one edit") return this.#act(writer, from, to, text);
      if (manner === "in two edits" || to - from >= 8) this.#act(writer, from, to, "");
      else for (let at = to; at > from; at--) this.#act(writer, at - 1, at, "");
      if (manner === "in two edits") this.#act(writer, from, from, text);
      else for (const [i, key] of [...text].entries()) this.#act(writer, from + i, from + i, key);
    };
    const kind = writing.below(10);
    const sentences = sentencesOf(writer.text);
    if (kind === 0 && sentences.length > 1) {
      // A move, or a retyping elsewhere.
      const { from, to } = writing.pick(sentences);
      const words = writing.below(2) ? writer.text.slice(from, to) : writing.sentence();
      splice(from, Math.min(to + 1, writer.text.length), "");
      const at = writing.pick(sentencesOf(writer.text))?.from ?? 0;
      splice(at, at, `${words} `);
    } else if (kind < 3) {
      const at = writing.below(writer.text.length + 1);
      const to = Math.min(writer.text.length, at + writing.pick([0, 0, 1, 1, 2, 30]));
      splice(
        at,
        to,
        writing.pick(["", "", ".", " ", "\n", " Mr", " no", "5", "a", "Z", '"', "? "]),
      );
    } else for (const [from, to, text] of writing.edit(writer.text)) splice(from, to, text);
  }

  #act(writer: Reviewer, from: number, to: number, text: string): void {
    if (from === to && text === "") return;
    const { replica, author } = writer;
    const [ids, before, had] = [idsOn(writer), sentencesOn(writer), replica.history.version()];
    writer.seconds += 0.15;
    // Straight on the replica, so that nothing improves its stamps.
    const make = () => {
      if (from < to) replica.delete(author, from, to, writer.seconds);
      if (text !== "") replica.insert(author, from, text, writer.seconds);
    };
    if (from < to && text !== "") replica.transact(author, writer.seconds, make);
    else make();
    const after = sentencesOn(writer);
    const made = [...after.keys()].filter((key) => !before.has(key));
    const gone = [...before.keys()].filter((key) => !after.has(key));
    const deleted = ids.slice(from, to);
    const changed = new Set(
      made
        .concat(gone)
        .flatMap((key) => key.split(","))
        .concat(deleted),
    );
    const gap = from === to ? `${ids[from - 1]} ${ids[from]}` : undefined;
    for (const key of made) this.written.add(key);
    const [step, end] = [had.get(author) ?? 0, replica.history.count(author)];
    const edits = replica.history.editsOf(author, step, end);
    this.acts.push({ author, step, end, edits, had, changed, deleted, gap });
    this.#screens.push({ user: author.user, text: writer.text });
  }
}

function wereUnaware(a: Act, b: Act): boolean {
  const lacked = (one: Act, other: Act) => (one.had.get(other.author) ?? 0) <= other.step;
  return a.author !== b.author && lacked(a, b) && lacked(b, a);
}

function idsOn({ replica }: Reviewer): string[] {
  return replica
    .idsBetween(0, replica.length)
    .flatMap(({ author, from, to }) =>
      Array.from({ length: to - from }, (_, i) => `${author.user}:${from + i}`),
    );
}

/** The sentences on a screen, each by the list of its characters. */
function sentencesOn(reviewer: Reviewer) {
  const ids = idsOn(reviewer);
  return new Map(sentencesOf(reviewer.text).map((it) => [ids.slice(it.from, it.to).join(), it]));
}
