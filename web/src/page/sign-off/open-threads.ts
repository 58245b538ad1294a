import type { Story } from "../../laptop";
import { type Thread, Threads } from "../comments/threads";
import { element } from "../element";
import { count, listed, quoted } from "../format";
import { shortened } from "../review/tracked-passage";
import { warning } from "./warning";

const MAX_LISTED = 50;
const QUOTED_LENGTH = 100;

/** Lists the suggestions and comments that nobody has settled. One may say "do not send". */
export function openThreads(story: Story): HTMLElement | undefined {
  const threads = new Threads(story);
  threads.read(Infinity);
  const open = threads.inTurn("open");
  if (open.length === 0) return undefined;
  const suggestions = open.filter(({ replaces }) => replaces).length;
  const counts = [
    count(suggestions, "open suggestion"),
    count(open.length - suggestions, "open comment"),
  ];
  const rows = open.slice(0, MAX_LISTED).map((thread) => element("li", {}, describe(thread)));
  return warning(
    `${listed(counts.filter((words) => !words.startsWith("0")))}.`,
    "Nothing in them will go out.",
    element("ul", { class: "open-threads", tabindex: "0", "aria-label": "Still open" }, ...rows),
  );
}

function describe({ comment: { user, text }, passage, replaces }: Thread): string {
  const brief = (words: string) => quoted(shortened(words.replaceAll("\n", "¶"), QUOTED_LENGTH));
  if (!replaces) return `${user}: ${brief(text)}`;
  const old = passage?.quote.slice(replaces.from, replaces.to);
  if (!old) return `${user} would add ${brief(text)}`;
  return text
    ? `${user} would change ${brief(old)} to ${brief(text)}`
    : `${user} would cut ${brief(old)}`;
}
