import {
  firstPassing,
  MAX_DELETIONS,
  type ReadonlyReplica,
  type Step,
  type Version,
} from "../../laptop";
import type { EditRun } from "./edit-run";
import { CROWD } from "./reach";
import { had, stepOf } from "./steps";

/**
 * Of so many deletes that had not seen an edit, either the edit had seen `MAX_DELETIONS`, and meets none, or it is unaware
 * of more than `CROWD`, and lists none.
 */
const ENOUGH = MAX_DELETIONS + CROWD;

/**
 * Whether a run only deletes characters on which one more delete can change no other edit's clash. That is so if each
 * edit that the run had not seen was also unseen by `ENOUGH` of their earlier deletes. O(authors), as a rule.
 */
export function isLostInCrowd(replica: ReadonlyReplica, run: EditRun, version: Version): boolean {
  const { stretch, character, last } = run;
  const isTyping = character.author === run.author && character.number === run.firstStep;
  if (isTyping || stretch.deleted.length <= ENOUGH) return false;
  // Only earlier bursts count, so no two deletes leave the work to each other.
  const { burst } = stepOf(replica, run.author, run.firstStep);
  const earlier = stretch.deleted
    .filter((each) => each.burst < burst)
    .map(({ author, step }) => {
      const end = replica.history.transactionOf(author, step)?.to ?? step + 1;
      return stepOf(replica, author, end - 1);
    });
  const isHiddenFrom = (edit: Step) => {
    let unaware = 0;
    return earlier.some(
      (each) => !had(replica, each, edit) && each.author !== edit.author && ++unaware === ENOUGH,
    );
  };
  return (
    earlier.length >= ENOUGH &&
    [...version].every(([author, count]) => {
      const isUnseen = (step: number) => !had(replica, last, stepOf(replica, author, step));
      if (author === run.author || count === 0 || !isUnseen(count - 1)) return true;
      return isHiddenFrom(
        stepOf(replica, author, isUnseen(0) ? 0 : firstPassing(0, count, isUnseen)),
      );
    })
  );
}
