import { count, listed, quoted } from "../format";
import { type ItemHistory, titleOf } from "./sign-off-history";
import { numberOf } from "./takes";
import { confirmation, warning } from "./warning";

const MOST_NAMED = 10;

/**
 * Clients would have the same words in two items, and a correction of one would miss the other. Or they
 * would get words that they were told to withdraw.
 */
export function repeatWarning(items: readonly ItemHistory[]): HTMLElement | undefined {
  if (items.length === 0) return undefined;
  const { killed, live } = Object.groupBy(items, (it) =>
    it.state === "killed" ? "killed" : "live",
  );
  const said = [
    killed && `Some of these words were killed, in ${named(killed)}.`,
    live && `Some of these words are in ${named(live)} already.`,
  ];
  return warning(
    said.filter(Boolean).join(" "),
    killed
      ? "Clients were told to withdraw the killed ones."
      : "Clients would have them in two items, and a correction of one would miss the other.",
    confirmation("Send them again"),
  );
}

export function uncomparedWarning(items: readonly ItemHistory[]): HTMLElement | undefined {
  if (items.length === 0) return undefined;
  const killed = items.filter(({ state }) => state === "killed").length;
  return warning(
    `These words may repeat ${named(items)}.`,
    `The desk did not send that text in time to compare. ${killed > 0 ? `It includes ${count(killed, "killed item")}. ` : ""}Open this again to try once more.`,
    confirmation("Send them without comparing"),
  );
}

function named(items: readonly ItemHistory[]): string {
  const first = items.toSorted((a, b) => numberOf(a) - numberOf(b)).slice(0, MOST_NAMED);
  const takes = first.map(numberOf).filter((number) => number > 0);
  return listed([
    ...first.filter((it) => numberOf(it) === 0).map((it) => quoted(titleOf(it))),
    ...takes.map((number, at) => (at > 0 ? "" : takes.length > 1 ? "takes " : "take ") + number),
    ...(items.length > MOST_NAMED ? [count(items.length - MOST_NAMED, "other item")] : []),
  ]);
}
