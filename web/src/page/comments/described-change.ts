import { count, listed, quoted } from "../format";
import { shortened } from "../review/tracked-passage";
import type { Part } from "./wordings";

const PARTS_LISTED = 3;
const QUOTED_LENGTH = 100;

/** What a suggestion would do, such as: change “12” to “21”. */
export function describeChange(parts: readonly Part[]): string {
  const more = parts.length - PARTS_LISTED;
  const changes = parts.slice(0, PARTS_LISTED).map(describePart);
  return listed(more > 0 ? [...changes, `make ${count(more, "more change")}`] : changes);
}

function describePart({ text, passage, replaces }: Part): string {
  const old = passage.quote.slice(replaces.from, replaces.to);
  if (!old) return `add ${brief(text)}`;
  return text ? `change ${brief(old)} to ${brief(text)}` : `cut ${brief(old)}`;
}

export function brief(words: string): string {
  return quoted(shortened(words.replaceAll("\n", "¶"), QUOTED_LENGTH));
}
