import type { Story } from "../../laptop";
import type { Notice, Notices } from "../notices";
import { download, saveFile } from "./download";
import { askToSetAside } from "./refused-edits-dialog";

const SHOWN_FOR_MILLIS = 24 * 3_600_000;

/** Says what a restore from a backup has left out of the cluster's story, and offers it as a file. */
export function reportRestoredCluster(story: Story, notices: Notices): void {
  const report = () => notices.set("restored", noticeOf(story));
  story.onStatus(report);
  report();
  reportLeftOutWords(story, notices);
}

function noticeOf(story: Story): Notice | undefined {
  const { awaitedUsers, differsFromCluster, refusal } = story;
  if (!refusal || (awaitedUsers.length === 0 && !differsFromCluster)) return undefined;
  const writers = new Intl.ListFormat("en").format(story.awaitedWriters);
  const lacked = writers
    ? `It lacks words by ${writers} that you see here. They come back when their writers next connect. Until then, your later edits wait on this laptop.`
    : "It lacks a change to who may open this story, so your later edits wait on this laptop. Set this copy aside to get the desk’s, and have the story’s list checked.";
  return {
    alarm: true,
    title: "The desk was restored from a backup.",
    detail: differsFromCluster
      ? "It now has other words in place of some that you see. Set this copy aside to get the desk’s."
      : lacked,
    actions: {
      "Download a copy": () => download(story),
      "Set this copy aside": () => askToSetAside(story, refusal.reason),
    },
  };
}

/** Release 0.1 took others' lost words out of a copy, and kept them beside it. */
function reportLeftOutWords({ id, leftOut }: Story, notices: Notices): void {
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
