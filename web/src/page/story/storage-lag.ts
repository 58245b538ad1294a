import type { Laptop, Story } from "../../laptop";
import { button, element } from "../element";

const STEP_MILLIS = 100;
const MAX_STEPS = 9;

/**
 * Calls `stop` once a key has been neither stored nor acknowledged for 900 ms, and not again until all
 * are. Time in which the page stood still is not counted, since no key was taken then either. Storage
 * that has failed has a notice of its own.
 */
export function watchStorageLag(
  laptop: Pick<Laptop, "storageFailure">,
  story: Pick<Story, "onStatus" | "whenSafe" | "isSafe">,
  stop: () => void,
): void {
  let isWatching = false;
  story.onStatus(async () => {
    if (isWatching) return;
    isWatching = true;
    for (let hasStopped = false; !story.isSafe; ) {
      const areSafe = story.whenSafe();
      for (let steps = 0; !areSafe(); steps++) {
        if (steps === MAX_STEPS && !hasStopped && laptop.storageFailure === undefined) {
          hasStopped = true;
          stop();
        }
        await new Promise((resolve) => setTimeout(resolve, STEP_MILLIS));
      }
    }
    isWatching = false;
  });
}

/** Takes no more keys until the user chooses to go on. No key of ordinary typing closes it. */
export function stopTyping(): void {
  const title = "Typing has been stopped";
  const heading = element("h2", { tabindex: "-1", autofocus: "" }, title);
  const dialog: HTMLDialogElement = element(
    "dialog",
    { role: "alertdialog", "aria-label": title },
    heading,
    element(
      "p",
      {},
      "This laptop was slow to store your last words, and the desk did not have them. Until the top bar says that they are saved or on this laptop, a crash would lose them.",
    ),
    element("p", {}, "Keys that you press while this is open are not typed."),
    button({ class: "button primary" }, () => dialog.close(), "Go on typing"),
  );
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}
