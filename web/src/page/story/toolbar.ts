import { openSearchPanel } from "@codemirror/search";
import type { Command, EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { colourByAuthor, colouredByAuthor } from "../editor/authorship";
import { redoMine, undoMine } from "../editor/undo";
import { iconButton } from "../icons";
import { themeButton } from "../theme";
import { download } from "./download";

/** The masthead's buttons that act on the text. */
export function toolbar(story: Story, view: EditorView): HTMLElement[] {
  const inText = (command: Command) => () => {
    command(view);
    view.focus();
  };
  const authors = iconButton("authors", "Colour by author", () => {
    const on = !view.state.field(colouredByAuthor);
    view.dispatch({ effects: colourByAuthor.of(on) });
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
