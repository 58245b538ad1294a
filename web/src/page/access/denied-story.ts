import type { Story } from "../../laptop";
import type { Notices } from "../notices";
import { showStoppableItems } from "./stoppable-items";

const WAITING_WORDS = {
  title: "This story waits for an admin.",
  detail:
    "The desk was restored or rebuilt, so it is closed until an admin runs “quillhouse confirm”. Your copy stays here, and it goes on by itself.",
};

function deniedWords(unsaved: number): { title: string; detail: string } {
  return {
    title: "You have no access to this story.",
    detail:
      unsaved > 0
        ? "Your unsent words stay here, and are sent if you are given access again."
        : "Ask whoever gave you its address.",
  };
}

/**
 * When the story is restricted to others, this laptop's copy is erased, and the page loads again
 * without it. With unsent edits it stays, since they exist nowhere else.
 */
export function closeIfDenied(
  story: Story,
  sheet: HTMLElement,
  notices: Notices,
  isEditor: boolean,
): void {
  const check = () => {
    const { denial, isBlank, unsaved } = story;
    sheet.hidden = denial !== undefined && isBlank;
    notices.set(
      "denied",
      denial && {
        alarm: true,
        ...(denial.waitsBecause === undefined ? deniedWords(unsaved) : WAITING_WORDS),
        actions: {
          "Go to the desk": () => location.assign("/"),
          ...(isEditor && { "Hold or kill…": () => void showStoppableItems(story) }),
        },
      },
    );
  };
  story.onStatus(check);
  check();
}
