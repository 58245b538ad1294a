import type { Story } from "../../laptop";
import { readEmbargo, zonedTime } from "../embargo";
import { versionNamed } from "../saved-version";
import type { SignOff } from "./sign-offs";
import { confirmation, warning } from "./warning";

const RETYPING_MILLIS = 60_000;

/**
 * Warns if the story had an embargo that would still hold, and somebody other than the signer has
 * removed it or brought it forward. Any reporter can, and the field then shows no trace.
 *
 * @param out words that clients have. Their signer has answered for whatever was lifted before them.
 */
export function liftedEmbargo(
  story: Story,
  signer: string,
  nowMillis: number,
  out: SignOff | undefined,
): HTMLElement | undefined {
  const standing = story.fieldChange("embargo");
  if (!standing) return undefined;
  // In the order of their arrival, in which the one that stands need not be the last.
  const changes = [...story.fieldChanges().filter(({ name }) => name === "embargo"), standing]
    .map(({ value, set }) => ({ set, embargo: readEmbargo(value) }))
    .filter(({ embargo }) => embargo.kind === "time" || embargo.kind === "none")
    .map(({ set, embargo }) => ({
      ...set,
      user: set.author.user,
      millis: embargo.kind === "time" ? +embargo.date : 0,
    }));
  const goesOutMillis = Math.max(nowMillis, changes.at(-1)?.millis ?? 0);
  const index = changes.findLastIndex(({ user, millis, timeMillis }, at) => {
    const next = changes[at + 1];
    // Typing one time stores others on the way.
    const wasRetyped =
      next?.user === user &&
      next.millis > nowMillis &&
      next.timeMillis - timeMillis < RETYPING_MILLIS;
    return millis > goesOutMillis && !wasRetyped;
  });
  const [lifted, lifter] = [changes[index], changes[index + 1]];
  if (!lifted || !lifter || lifter.user === signer) return undefined;
  const answered = out?.words && versionNamed(out.words.version);
  if (answered && lifter.step < (answered.get(lifter.author) ?? 0)) return undefined;
  return warning(
    `${lifter.user} ${lifter.millis === 0 ? "cleared" : "changed"} the embargo.`,
    `${lifted.user} had set it to ${zonedTime(new Date(lifted.millis))}.`,
    confirmation("Send it before then"),
  );
}
