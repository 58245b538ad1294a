import type { Story } from "../../laptop";
import { colourByAuthor, colouredByAuthor } from "../editor/authorship";
import type { SectionViews } from "../editor/editor";
import type { UndoOrder } from "../editor/undo-order";
import type { Find } from "../find/find";
import { iconButton } from "../icons";
import { repeatable } from "../single-press";
import { themeButton } from "../theme";
import { download } from "./download";

/** The top bar's buttons that act on the text. */
export function toolbar(
  story: Story,
  views: SectionViews,
  find: Find,
  undoOrder: UndoOrder,
): HTMLElement[] {
  const view = views.body;
  const authors = iconButton("authors", "Colour by author", () => {
    const on = !view.state.field(colouredByAuthor);
    for (const each of Object.values(views)) each.dispatch({ effects: colourByAuthor.of(on) });
    authors.setAttribute("aria-pressed", String(on));
  });
  authors.setAttribute("aria-pressed", "false");
  const editing = [
    iconButton("undo", "Undo my last edit", () => undoOrder.reverse("undo")),
    iconButton("redo", "Redo", () => undoOrder.reverse("redo")),
  ].map(repeatable);
  return [
    ...(view.state.readOnly ? [] : editing),
    iconButton("find", "Find and replace", () => find.open()),
    authors,
    iconButton("download", "Download a copy", () => download(story)),
    themeButton(),
  ];
}
