import type { Story, StoryVersion } from "../../laptop";
import { openDialog } from "../dialog";
import { button, element, say } from "../element";
import { count } from "../format";
import { asPlainText, saveFile } from "./download";
import { describeUnsavedEdits } from "./unsaved-summary";

/**
 * R9: lets the user move refused edits out of the story and into a file. A page is not told whether
 * a download was kept, so removing them is a second step, which only the user can take.
 */
export function askToSetAside(story: Story, reason: string): void {
  const fileName = `${story.id}.set-aside.txt`;
  let inFile: StoryVersion | undefined;
  const status = element("p", { class: "remark", role: "status" });
  const tell = (words: string, failed: boolean) => {
    say(status, words);
    status.classList.toggle("failed", failed);
  };

  const download = () => {
    inFile = story.version();
    const parts = [
      `EDITS SET ASIDE from the story ${story.id}\nThe desk refused them: ${reason}.`,
      ...describeUnsavedEdits(story),
      "THE STORY, WITH THOSE EDITS",
      asPlainText(story),
    ];
    saveFile(fileName, parts.join("\n\n"));
    remove.disabled = false;
    tell("Check that you have the file. It will be the only copy of these edits.", false);
  };
  const giveUp = async () => {
    remove.disabled = true;
    // The page reloads when it hears that this is done.
    if (!inFile || (await story.setAside(inFile))) return;
    tell("More was typed in another tab. Download the file again.", true);
  };
  const onFailure = () => {
    remove.disabled = false;
    tell("This browser’s storage failed, so the edits may still be on this laptop.", true);
  };
  const remove: HTMLButtonElement = button(
    { class: "button grave", disabled: "" },
    () => void giveUp().catch(onFailure),
    "Remove them from this laptop",
  );
  const save = button({ class: "button primary" }, download, "Download the file");

  openDialog(
    "brief",
    "Set your edits aside",
    element(
      "p",
      {},
      story.unsaved > 0
        ? `The desk refused ${count(story.unsaved, "edit")}: ${reason}. `
        : `This copy has edits that the desk lacks: ${reason}. `,
      "You can move them into a file, which lists each of yours and has the story as you see it. ",
      "The story then goes back to what the desk has saved.",
    ),
    element(
      "p",
      { class: "remark" },
      "If you leave them, they are sent again each time you sign in.",
    ),
    element("div", { class: "dialog-actions" }, save, remove),
    status,
  );
  save.focus();
}
