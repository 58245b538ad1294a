import type { Laptop, Story } from "../../laptop";
import { keepDrafts } from "../comments/drafts";
import { sentence } from "../format";
import { reportLaptopTrouble, whereEditsWait } from "../laptop-notices";
import { hideUntilReload, warnBeforeLeaving } from "../leaving";
import type { Notices } from "../notices";
import { download } from "./download";
import { askToSetAside } from "./refused-edits-dialog";
import { reportRestoredCluster } from "./restored-cluster";
import { stopTyping, watchStorageLag } from "./storage-lag";

/** Says whenever edits are not on their way to the desk, and offers a way to get them out. */
export function guardUnsavedWork(laptop: Laptop, story: Story, notices: Notices): void {
  const rescue = { "Download a copy": () => download(story) };
  reportLaptopTrouble(laptop, notices, rescue, () => story.isSetAside);
  reportRestoredCluster(story, notices);
  keepDrafts(laptop.user, story, notices);
  story.onStatus(() => {
    if (!story.isSetAside || story.unstored > 0) return;
    if (story.denial) hideUntilReload();
    location.reload();
  });
  const report = () => {
    const { refusal } = story;
    notices.set(
      "another-desk",
      story.isOfUnrelatedCluster
        ? {
            alarm: true,
            title: "This copy belongs to another desk.",
            detail: "Nothing of it is sent here. It stays on this laptop for its own desk.",
            actions: { ...rescue, "Open this desk’s story": () => location.reload() },
          }
        : undefined,
    );
    notices.set(
      "refusal",
      refusal?.retryable === false && story.unsaved > 0 && !story.isOfUnrelatedCluster
        ? {
            alarm: true,
            title: "The desk refused your edits.",
            detail: `${sentence(refusal.reason)} They stay ${whereEditsWait(laptop)}.`,
            actions: { ...rescue, "Set them aside…": () => askToSetAside(story, refusal.reason) },
          }
        : undefined,
    );
  };
  story.onStatus(report);
  laptop.onStatus(report);
  warnBeforeLeaving(() => story.unstored > 0);
  watchStorageLag(laptop, story, stopTyping);
  // Everything is saved as it is typed; the habit should not bring up the browser's "Save page".
  addEventListener("keydown", (event) => {
    if (event.key === "s" && (event.ctrlKey || event.metaKey)) event.preventDefault();
  });
}
