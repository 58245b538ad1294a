import type { Deed, Story } from "../../laptop";
import { button, type Child, element } from "../element";
import { listed } from "../format";
import type { Wording } from "./alternative-wordings";
import type { Examination } from "./clash-marks";
import { deedRow, describePassage, shortened } from "./clash-view";
import type { Clash, MarkStatus } from "./clashes";
import { type Effect, groupBy, had } from "./edit-effects";
import type { Checker } from "./review-annotations";
import type { Range } from "./sentences";

const MAX_CLASHES_SHOWN = 32;
const MAX_ROWS = 4;
const REMADE =
  "A laptop put these edits back after the desk was restored from a backup. Words may be missing, doubled or out of order.";

/** Why some sentences are marked, how they came to read as they do, and who has checked them. */
export function describeMark(
  text: Story,
  range: Range,
  sentences: readonly Examination[],
  status: MarkStatus,
): Child[] {
  const clashes = sentences.flatMap((each) => each.clashes.some(status, MAX_CLASHES_SHOWN));
  const own = new Set(sentences.flatMap((each) => each.own.concat(each.bordering)));
  const here = clashes.filter(({ one, other }) => own.has(one) && own.has(other));
  const retyped = clashes.find(({ reason }) => reason === "retyped");
  const sides = here.flatMap(({ one, other }) => [one, other]);
  const concerns = (deed: Deed) =>
    sides.some((side) => isPartOf(deed, side) || text.concurrent(deed, side));
  const isSuspect = sentences.some((each) => each.clashes.isSuspect);
  const isRemade = sentences.some((each) => each.clashes.isRemade);
  const checkers =
    status === "unchecked" ? [] : sentences.flatMap((each) => each.clashes.checkers());
  return [
    ...describePassage(text, range, 0, concerns),
    element(
      "ul",
      { class: "deeds" },
      ...(here.length === 0 ? whatMoved(text, sentences, clashes, own) : []),
      ...(here.length === 0 && retyped ? whatWasTypedOver(sentences) : []),
      ...whoChecked(checkers),
    ),
    status === "unchecked" &&
      element(
        "p",
        { class: "remark why" },
        isRemade ? REMADE : why(here[0] ?? retyped, clashes.length > 0, isSuspect),
      ),
  ];
}

/** Each wording, with a button that keeps it. */
export function offerWordings(
  wordings: readonly Wording[],
  onKeep: (text: string) => void,
): Child[] {
  return wordings.map(({ users, text }) => {
    const label =
      text === "" && wordings.length === 1
        ? "Remove this copy"
        : users.length > 1 && wordings.length === 1
          ? "Keep one copy"
          : `Keep ${listed(users.map((user) => `${user}’s`))} wording`;
    return element(
      "div",
      { class: "wording" },
      text !== "" && element("blockquote", { dir: "auto" }, text),
      button({ class: "button" }, () => onKeep(text), label),
    );
  });
}

function why(clash: Clash | undefined, isMoved: boolean, isSuspect: boolean): string {
  if (!clash) {
    if (isSuspect)
      return "These words were cut from a place that two people changed at once. If they were moved here, a change may not have come with them.";
    return isMoved
      ? "This was moved, and what was done to it at its old place may not have come with it."
      : "So many people changed this at once that nobody can have seen all of it.";
  }
  const [one, other] = [clash.one.author.user, clash.other.author.user];
  switch (clash.reason) {
    case "concurrent":
      return "Neither had seen the other’s change, so both were kept.";
    case "retyped":
      return `${one} typed this in the place of a passage that ${other} was changing. That change may be missing here.`;
    case "too-soon":
      return `${one} changed these words a moment after ${other} did.`;
    case "undo":
      return `${one} undid an edit after ${other} had changed the same words.`;
  }
}

function whatMoved(
  text: Story,
  sentences: readonly Examination[],
  clashes: Clash[],
  own: Set<Effect>,
): HTMLElement[] {
  const cut = sentences.flatMap(({ moves }) => moves)[0]?.cut;
  if (!cut) return [];
  const left = new Set(
    clashes
      .flatMap(({ one, other, reason }) => (reason === "retyped" ? [] : [one, other]))
      .filter((side) => !own.has(side) && side.burst !== cut.burst),
  );
  const rows = [...groupBy(left, ({ author }) => author.user)]
    .slice(0, MAX_ROWS)
    .map(([user, effects]) => {
      const first = effects[0] as Effect;
      const when = had(text, cut, first) ? "before it was moved" : "at its old place";
      return deedRow(user, first.timeMillis, `${inWords(effects)} ${when}`);
    });
  return [deedRow(cut.author.user, cut.timeMillis, "moved it here"), ...rows];
}

function whatWasTypedOver(sentences: readonly Examination[]): HTMLElement[] {
  const passages = new Set(sentences.flatMap(({ retypings }) => retypings.map((it) => it.missed)));
  return [...groupBy([...passages].flat(), ({ author }) => author.user)]
    .slice(0, MAX_ROWS)
    .map(([user, effects]) =>
      deedRow(user, (effects[0] as Effect).timeMillis, `${inWords(effects)} in the old passage`),
    );
}

function inWords(effects: readonly Effect[]): string {
  const said = [...groupBy(effects, ({ kind }) => kind)].map(([kind, same]) => {
    const stretches = new Map(
      same.toSorted((a, b) => a.step - b.step).map(({ step, stretch }) => [step, stretch.text]),
    );
    return `${kind} “${shortened([...stretches.values()].join("").replaceAll("\n", "¶"))}”`;
  });
  return said.join(", ");
}

function whoChecked(checkers: Checker[]): HTMLElement[] {
  return [...groupBy(checkers, ({ user }) => user)].slice(0, MAX_ROWS).map(([user, same]) => {
    const said = same.some(({ isEditor }) => isEditor) ? "checked it, as an editor" : "checked it";
    return deedRow(user, Math.max(...same.map(({ timeMillis }) => timeMillis)), said);
  });
}

function isPartOf({ author, step }: Deed, effect: Effect): boolean {
  return author === effect.author && effect.first <= step && step <= effect.step;
}
