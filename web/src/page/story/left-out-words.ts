import type { Story } from "../../laptop";
import type { Notices } from "../notices";
import { saveFile } from "./download";

const SHOWN_FOR_MILLIS = 24 * 3_600_000;

/** Says that a restore has taken others' words out of this laptop's copy, and offers them. */
export function reportLeftOutWords({ id, leftOut }: Story, notices: Notices): void {
  if (!leftOut || Date.now() - leftOut.atMillis > SHOWN_FOR_MILLIS) return;
  notices.set("left out", {
    alarm: false,
    title: "The desk was restored from a backup.",
    detail: "Your words are kept. Colleagues’ later words come back when they open the story.",
    actions: {
      "Download their words": () => saveFile(`${id}-lost.txt`, leftOut.words),
      Dismiss: () => notices.set("left out", undefined),
    },
  });
}
