import type { Story } from "../../laptop";
import { openDialog } from "../dialog";
import { button, element, fill } from "../element";
import { type ItemHistory, SignOffHistory, titleOf } from "../sign-off/sign-off-history";
import { Refusal } from "../sign-off/sign-offs";
import { askToWithdraw } from "../sign-off/withdrawal-dialog";
import { stateTags } from "../wire-state";

/** Lets an editor who is denied a story hold or kill its items that are out, and those they signed. */
export async function showStoppableItems(story: Story): Promise<void> {
  const history = new SignOffHistory(story);
  const list = element("ul", { class: "item-list" }, element("li", {}, "Looking…"));
  const dialog = openDialog("brief", "On the wire", element("form", {}, list));
  const stop = (item: ItemHistory, kind: "hold" | "kill", label: string) => {
    const begin = () => {
      dialog.close();
      askToWithdraw(history, kind, item);
    };
    return button({ class: "button" }, begin, label);
  };
  const rowOf = (item: ItemHistory) =>
    element(
      "li",
      {},
      ...stateTags([item.state]),
      element("span", { dir: "auto" }, titleOf(item)),
      item.state !== "killed" &&
        element(
          "div",
          {},
          item.state !== "held" && stop(item, "hold", "Hold…"),
          " ",
          stop(item, "kill", "Kill…"),
        ),
    );
  try {
    fill(list, ...(await history.fetch()).items.map(rowOf));
  } catch (failure) {
    const why =
      failure instanceof Refusal
        ? "Nothing of this story is out, or was signed by you."
        : "The desk is out of reach.";
    fill(list, element("li", {}, why));
  }
}
