import type { Laptop } from "../laptop";
import type { SpareKeys } from "../laptop/store/storage";
import { ask } from "./confirm-dialog";
import type { Notices } from "./notices";
import { saveFile } from "./story/download";

/**
 * Offers as a file the keys that another tab stored and that fit their story's copy no longer. A page
 * is not told whether a download was kept, so removing them is a second step.
 */
export function offerStrandedKeys(laptop: Laptop, notices: Notices): void {
  const strandedNow = () => laptop.spareKeys.filter(({ isStranded }) => isStranded);
  let downloaded: readonly SpareKeys[] = [];
  const download = () => {
    downloaded = strandedNow();
    const parts = downloaded.map(
      ({ story, words }) => `EDITS THAT MAY BE MISSING from the story ${story}\n\n${words}`,
    );
    saveFile("missing-edits.txt", parts.join("\n\n"));
  };
  const remove = async () => {
    if (downloaded.length === 0) download();
    const detail = "Check that you have the file missing-edits.txt. It will be their only copy.";
    if (!(await ask("Remove these edits?", [detail], "Keep them", "Remove them"))) return;
    const removed = downloaded;
    downloaded = [];
    for (const keys of removed) await laptop.discardSpareKeys(keys).catch(console.warn);
  };
  const report = () => {
    const titles = [...new Set(strandedNow().map(({ title }) => `“${title}”`))];
    notices.set(
      "stranded",
      titles.length === 0
        ? undefined
        : {
            alarm: true,
            title: `Your last edits in another tab may be missing from ${titles.join(", ")}.`,
            detail:
              "This laptop’s copy was replaced before they were stored in it. Download them, and put back any that the story lacks.",
            actions: { "Download them": download, "Remove them…": remove },
          },
    );
  };
  laptop.onStatus(report);
  report();
}
