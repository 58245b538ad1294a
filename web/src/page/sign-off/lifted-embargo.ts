import type { Story } from "../../laptop";
import { readEmbargo, zonedTime } from "../embargo";
import { confirmation, warning } from "./warning";

/**
 * Warns if the story had an embargo that would still hold, and somebody other than the signer has
 * removed it or brought it forward. Any reporter can, and the field then shows no trace.
 */
export function liftedEmbargo(
  story: Story,
  signer: string,
  nowMillis: number,
): HTMLElement | undefined {
  const standing = story.fieldChange("embargo");
  if (!standing) return undefined;
  // In the order of their arrival, in which the one that stands need not be the last.
  const changes = [...story.fieldChanges().filter(({ name }) => name === "embargo"), standing]
    .map(({ value, set }) => ({ user: set.author.user, embargo: readEmbargo(value) }))
    .filter(({ embargo }) => embargo.kind === "time" || embargo.kind === "none")
    .map(({ user, embargo }) => ({ user, millis: embargo.kind === "time" ? +embargo.date : 0 }));
  const goesOutMillis = Math.max(nowMillis, changes.at(-1)?.millis ?? 0);
  const index = changes.findLastIndex(({ user, millis }, at) => {
    const next = changes[at + 1];
    // Typing one time stores others on the way.
    const wasRetyped = next?.user === user && next.millis > nowMillis;
    return millis > goesOutMillis && !wasRetyped;
  });
  const [lifted, lifter] = [changes[index], changes[index + 1]];
  if (!lifted || !lifter || lifter.user === signer) return undefined;
  return warning(
    `${lifter.user} ${lifter.millis === 0 ? "cleared" : "changed"} the embargo.`,
    `${lifted.user} had set it to ${zonedTime(new Date(lifted.millis))}.`,
    confirmation("Send it before then"),
  );
}
