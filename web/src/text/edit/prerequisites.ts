import type { History } from "../history/history";
import type { Author } from "./author";
import { type Edit, slice } from "./edit";
import { type Id, id } from "./id";

/** What became of an edit that was offered to a replica. Only "applied" changes anything. */
export type ApplyResult =
  /** `edit` is the part that was new. */
  | { readonly kind: "applied"; readonly edit: Edit }
  | { readonly kind: "duplicate" }
  /** The edit came early. It applies no sooner than `id` does. */
  | { readonly kind: "missing"; readonly id: Id }
  /** No replica will ever apply this edit. */
  | { readonly kind: "invalid" };

/**
 * Rule R3: an edit applies after its author's earlier steps and all that it refers to. It is valid
 * if the ids that it names as its parent or its target are characters. Nothing else counts, so all
 * replicas agree.
 *
 * This changes nothing: "applied" means that the result's edit, the part that is new, may be
 * applied.
 */
export function checkPrerequisites(offered: Edit, known: History): ApplyResult {
  const have = known.count(offered.author);
  if (offered.number > have) return { kind: "missing", id: id(offered.author, offered.number - 1) };
  if (offered.end <= have) return { kind: "duplicate" };
  const edit = offered.number === have ? offered : slice(offered, have, offered.end);
  if (edit.stamp) {
    for (const seen of edit.stamp.saw) {
      if (known.count(seen.author) <= seen.number) return { kind: "missing", id: seen };
    }
  }
  let obstacle: ApplyResult | undefined;
  if (edit.kind === "insert" && edit.parent) {
    obstacle = obstacleAt(known, edit.parent.author, edit.parent.number, edit.parent.number + 1);
  } else if (edit.kind === "delete") {
    obstacle = obstacleAt(known, edit.target.author, edit.target.from, edit.target.to);
  }
  return obstacle ?? { kind: "applied", edit };
}

function obstacleAt(
  known: History,
  author: Author,
  from: number,
  to: number,
): ApplyResult | undefined {
  if (known.areCharacters(author, from, to)) return undefined;
  return known.count(author) < to
    ? { kind: "missing", id: id(author, to - 1) }
    : { kind: "invalid" };
}
