import type { Laptop, Story } from "../../laptop";
import { askCluster } from "../api";
import type { Notices } from "../notices";
import { showStoppableItems } from "./stoppable-items";

const BETWEEN_STORIES_MILLIS = 100;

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
    if (denial?.erase && !isBlank && unsaved === 0 && !story.isSetAside)
      story.eraseIfSaved().catch(console.warn);
  };
  story.onStatus(check);
  check();
}

/** Goes through the stories on this laptop, and erases those that a node denies to its user. */
export async function eraseDeniedStories(laptop: Laptop, ended: AbortSignal): Promise<void> {
  for (const { id, unsaved } of await laptop.stories()) {
    await new Promise((wake) => setTimeout(wake, BETWEEN_STORIES_MILLIS));
    if (unsaved > 0) continue;
    // Asking costs a node far less than opening. But only the answer to an open may erase.
    const { status } = await askCluster(`/api/stories/${id}/access`, { signal: ended });
    if (status !== 404) continue;
    const story = await laptop.open(id);
    await new Promise<void>((resolve) => {
      const check = () => (story.denial || story.live || story.isBlank) && resolve();
      story.onStatus(check);
      check();
    });
    if (story.denial?.erase) await story.eraseIfSaved();
    story.close();
  }
}
