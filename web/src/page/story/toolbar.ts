import { openSearchPanel } from "@codemirror/search";
import type { Command } from "@codemirror/view";
import type { Story } from "../../laptop";
import { colourByAuthor, colouredByAuthor } from "../editor/authorship";
import type { SectionViews } from "../editor/editor";
import { redoMine, undoMine } from "../editor/undo";
import { iconButton } from "../icons";
import { themeButton } from "../theme";
import { download } from "./download";

/** The top bar's buttons that act on the text. Undo and redo act where the caret last was. */
export function toolbar(story: Story, views: SectionViews): HTMLElement[] {
  const view = views.body;
  let inUse = view;
  for (const each of Object.values(views)) {
    each.contentDOM.addEventListener("focus", () => {
      inUse = each;
    });
  }
  const inText = (command: Command) => () => {
    command(inUse);
    inUse.focus();
  };
  const authors = iconButton("authors", "Colour by author", () => {
    const on = !view.state.field(colouredByAuthor);
    for (const each of Object.values(views)) each.dispatch({ effects: colourByAuthor.of(on) });
    authors.setAttribute("aria-pressed", String(on));
  });
  authors.setAttribute("aria-pressed", "false");
  const editing = [
    iconButton("undo", "Undo my last edit", inText(undoMine)),
    iconButton("redo", "Redo", inText(redoMine)),
  ];
  return [
    ...(view.state.readOnly ? [] : editing),
    iconButton("find", "Find and replace", () => openSearchPanel(view)),
    authors,
    iconButton("download", "Download a copy", () => download(story)),
    themeButton(),
  ];
}
