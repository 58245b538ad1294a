import type { Story } from "../../laptop";
import type { Notices } from "../notices";
import { showStoppableItems } from "./stoppable-items";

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
        title: "You have no access to this story.",
        detail:
          unsaved > 0
            ? "Your unsent words stay here, and are sent if you are given access again."
            : "Ask whoever gave you its address.",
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
