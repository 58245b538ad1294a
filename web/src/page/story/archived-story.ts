import type { Story } from "../../laptop";
import type { Notices } from "../notices";
import { storyAddress } from "../urls";

const CARRIED_ON = "carried-on";

/** Keys that are pressed while another page loads are lost, so this one waits for a pause. */
const PAUSE_MILLIS = 5_000;

/**
 * When an operator archives the story, this laptop's replica is erased and the page goes to the
 * story's successor. With unsent edits the page stays, since they exist nowhere else. So it does with
 * a copy from before a restore, since the cluster will not say any more what it lacks.
 */
export function followIfArchived(story: Story, notices: Notices): void {
  explainArrival(notices);
  let isLeaving = false;
  let typing: ReturnType<typeof setTimeout> | undefined;
  const onKey = () => {
    clearTimeout(typing);
    typing = setTimeout(() => {
      typing = undefined;
      void check();
    }, PAUSE_MILLIS);
  };
  for (const event of ["keydown", "beforeinput"]) addEventListener(event, onKey, true);
  const check = async () => {
    const { archived } = story;
    if (!archived || isLeaving) return;
    const address = storyAddress(archived.successor);
    const title = "An operator has archived this story.";
    const openSuccessor = { [`Open ${archived.successor}`]: () => open(address) };
    if (story.isUnchecked && story.unsaved === 0 && !story.isBlank) {
      return notices.set("archived", {
        alarm: true,
        title,
        detail:
          "This copy is from before the desk was restored, and may have words of yours that were lost. Copy what you need into the story that carries it on.",
        actions: { ...openSuccessor, "Remove this copy": () => void story.eraseIfSaved() },
      });
    }
    if (!archived.readable && story.unsaved === 0 && typing === undefined) {
      isLeaving = true;
      if (story.isBlank) return location.replace(`${address}?${CARRIED_ON}`);
      // The page reloads once the replica is erased, and then gets here again with a blank story.
      isLeaving = await story.eraseIfSaved().catch(() => false);
      if (isLeaving) return;
    }
    notices.set("archived", {
      alarm: !archived.readable,
      title,
      detail: archived.readable
        ? "Only admins can read it, and nobody can change it."
        : story.unsaved === 0
          ? "Stop typing here. The story that carries it on will open in a moment."
          : "Your latest edits did not reach it. Copy what you need into the story that carries it on.",
      actions: openSuccessor,
    });
  };
  story.onStatus(check);
  void check();
}

function explainArrival(notices: Notices): void {
  if (!new URLSearchParams(location.search).has(CARRIED_ON)) return;
  history.replaceState(history.state, "", location.pathname);
  notices.set("carried-on", {
    alarm: false,
    title: "The story carries on here.",
    detail: "An operator has archived its history. Some edits may have been left out, so read it.",
    actions: { Dismiss: () => notices.set("carried-on", undefined) },
  });
}
