import { type IdRange, type Span, type Step, type Story, spansBetween } from "../../laptop";
import { button, type Child, element } from "../element";
import { listed, names } from "../format";
import { styledWords } from "../formatting/styled-words";
import type { Card } from "./card-set";
import type { Clash } from "./clashes";
import type { Checker } from "./review-annotations";
import { groupBy } from "./steps";
import { deedRow, describePassage, shortened } from "./tracked-passage";
import type { Change, Wording } from "./wordings";

const MAX_ROWS = 4;
/** Of what an undo claims, a row quotes this many steps of each range. */
const MAX_STEPS_QUOTED = 80;
const OTHER_COLUMNS =
  "The table’s columns have changed since, so keeping this would put cells under other headings. Correct the cells instead.";

/** The reasons that say most come first. */
const REASONS: Clash["reason"][] = [
  "remade",
  "undo",
  "pasted",
  "copied",
  "relabelled",
  "shifted",
  "suggested",
  "too-soon",
  "concurrent",
  "baseless",
];

/** How a card's sentences came to read as they do, and why it was opened. */
export function describeCard(text: Story, card: Card, checkers: readonly Checker[]): Child[] {
  const byAuthor = groupBy(card.steps, ({ author }) => author);
  const concerns = ({ author, step }: Step) =>
    byAuthor.get(author)?.some(({ from, to }) => from <= step && step < to) ?? false;
  const isPast = ({ author, step }: Step) => step < (byAuthor.get(author)?.[0]?.from ?? Infinity);
  const clash = [...card.clashes].reduce((a, b) =>
    REASONS.indexOf(b.reason) < REASONS.indexOf(a.reason) ? b : a,
  );
  const elsewhere = clash.claimed.filter(({ author }) => !byAuthor.has(author));
  return [
    ...describePassage(text, card, 0, concerns, isPast),
    element("ul", { class: "deeds" }, ...doneElsewhere(text, elsewhere), ...whoChecked(checkers)),
    card.status !== "cleared" && element("p", { class: "remark why" }, why(clash)),
  ];
}

/** Each writer's wording. With `onKeep`, those that differ from the story have a button, unless they would shift cells. */
export function showWordings(
  wordings: readonly Wording[],
  styles: readonly (readonly Span[])[],
  onKeep: ((text: string) => void) | undefined,
  shiftsCells: (wording: Wording) => boolean = () => false,
): Child[] {
  return wordings.map((wording, index) => {
    const { users, text, splices, undoes } = wording;
    const isUnfit = shiftsCells(wording);
    const spans = spansBetween(styles[index] ?? [], text.search(/\S/), text.trimEnd().length, 0);
    const isEmpty = text.trim() === "";
    const had = `${names(users)} had${isEmpty ? " nothing here" : ""}`;
    const label =
      users.length > 1 && wordings.length === 1 && !isEmpty
        ? "Keep one copy"
        : `Keep ${listed(users.map((user) => `${user}’s`))} wording`;
    return element(
      "div",
      { class: "wording" },
      element("p", { class: "remark" }, splices.length > 0 ? had : `${had}, as it reads now`),
      !isEmpty &&
        element("blockquote", { dir: "auto" }, ...styledWords({ text: text.trim(), spans })),
      ...(onKeep && !isUnfit ? warnOf(undoes) : []),
      isUnfit && element("p", { class: "remark" }, OTHER_COLUMNS),
      onKeep &&
        !isUnfit &&
        splices.length > 0 &&
        button({ class: "button" }, () => onKeep(text), label),
    );
  });
}

function warnOf(changes: readonly Change[]): HTMLElement[] {
  return [...groupBy(changes, ({ user }) => user)].map(([user, own]) => {
    const said = own.map(({ did, text }) => `${did} “${text.replaceAll("\n", "¶")}”`);
    const words = `Keeping it also undoes a change by ${user}, who ${shortened(listed(said))}.`;
    return element("p", { class: "remark undoes" }, words);
  });
}

export function whoChecked(checkers: readonly Checker[]): HTMLElement[] {
  return [...groupBy(checkers, ({ user }) => user)].slice(0, MAX_ROWS).map(([user, same]) => {
    const said = same.some(({ isEditor }) => isEditor) ? "checked it, as an editor" : "checked it";
    return deedRow(user, Math.max(...same.map(({ timeMillis }) => timeMillis)), said);
  });
}

function why({ reason, edit: { author }, others, claimed }: Clash): string {
  const users = new Set(others.concat(claimed).map((range) => range.author.user));
  if (users.size > 1) users.delete(author.user);
  const colleagues = names([...users]) || "a colleague";
  switch (reason) {
    case "concurrent":
      return "Neither had seen the other’s change, so both were kept.";
    case "too-soon":
      return `${author.user} changed these words a moment after ${colleagues} did.`;
    case "copied":
      return `${author.user} deleted these words, and a copy of them elsewhere lacks the change by ${colleagues}. Make that change in the copy.`;
    case "pasted":
      return `${author.user} pasted a copy of words that ${colleagues} had since changed. Make that change here.`;
    case "relabelled":
      return `${author.user} chose these cells before ${colleagues} changed their row or their headings. Make sure that each figure is in the right row and column.`;
    case "suggested":
      return `${author.user} accepted a suggestion whose writer had not seen the other change.`;
    case "baseless":
      return `${author.user} accepted a suggestion from an earlier release. Its writer may not have seen the sentence as it is now.`;
    case "undo":
      return `${author.user} undid an edit after ${colleagues} had changed these words, or what may be a copy of them.`;
    case "shifted":
      return `A script moved these lines while ${author.user} was changing them. Make sure that the change is in the right row.`;
    case "remade":
      return "A laptop put these edits back after the desk was restored from a backup. Words may be missing, doubled or out of order.";
  }
}

function doneElsewhere({ replica: { history } }: Story, steps: readonly IdRange[]): HTMLElement[] {
  const here = steps.filter(({ author, to }) => to <= history.count(author));
  return [...groupBy(here, ({ author }) => author)].slice(0, MAX_ROWS).map(([author, ranges]) => {
    const said = ranges
      .flatMap(({ from, to }) =>
        history.editsOf(author, from, Math.min(to, from + MAX_STEPS_QUOTED)),
      )
      .flatMap((edit) => {
        if (edit.kind === "insert") return `typed “${edit.text}”`;
        if (edit.kind !== "delete") return [];
        const { author, from, to } = edit.target;
        return `deleted “${history.logs.of(author).characters.text(from, to)}”`;
      });
    const burst = history.logs.of(author).burstOf(ranges[0]?.from ?? 0);
    const words = shortened(said.join(", ").replaceAll("\n", "¶"));
    return deedRow(
      author.user,
      1000 * history.causalIndex.epochSeconds(burst),
      `${words} elsewhere`,
    );
  });
}
