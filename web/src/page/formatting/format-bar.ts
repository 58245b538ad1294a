import type { Extension } from "@codemirror/state";
import { EditorView, keymap, ViewPlugin } from "@codemirror/view";
import { layerOf, type Story, type Style } from "../../laptop";
import { redraw } from "../editor/unreported-selection";
import { element, fill, say } from "../element";
import { iconButton } from "../icons";
import { paragraphKeys, selectedLooks, splitsTable, toggle } from "./commands";
import { copyOf, formattedCopy } from "./formatted-copy";
import { keptFormatting, pendingLooks } from "./kept-formatting";
import { askForLink, selectedLink } from "./link-dialog";
import { type StyleSource, styledText } from "./styled-text";
import { isRow } from "./table";
import { tableInput } from "./table-input";
import { TableMenu } from "./table-menu";
import { tableSelection } from "./table-selection";

const ONLY_BODY = "Only the body has formatting. Put the caret there first.";
const PART_OF_TABLE =
  "That would split the table. Select the whole table to give it another style.";

const MARKS_BEFORE_SHOWING = 300;
/** These take about 5 ms. */
const MARKS_AT_ONCE = 1_000;
const PLAIN: StyleSource = { count: 0, inlineSpans: () => [], paragraphStyle: () => undefined };

const TOOLS: { style: Style; label: string; key: string }[] = [
  { style: "bold", label: "Bold", key: "Mod-b" },
  { style: "italic", label: "Italic", key: "Mod-i" },
  { style: "superscript", label: "Superscript", key: "Mod-." },
  { style: "link", label: "Link", key: "Mod-k" },
  { style: "subhead", label: "Subhead", key: "Mod-Alt-2" },
  { style: "bullet", label: "Bulleted list", key: "Mod-Shift-8" },
  { style: "number", label: "Numbered list", key: "Mod-Shift-7" },
  { style: "row", label: "Table", key: "Mod-Shift-9" },
];

/** The row of formatting buttons above the body, and all that formatting adds to the body's editor. */
export class FormatBar {
  readonly extension: Extension;
  readonly #buttons = new Map<Style, HTMLElement>();
  readonly #tableMenu: TableMenu | undefined;
  readonly #address = element("a", {
    class: "remark",
    target: "_blank",
    rel: "noreferrer",
    hidden: "",
  });

  /** @param editor is not called before the editor is mounted */
  constructor(
    bar: HTMLElement,
    story: Story,
    readOnly: boolean,
    editor: () => EditorView,
    onRefused: (reason: string) => void,
  ) {
    const apply = (style: Style) => {
      if (style === "link") return askForLink(story, editor());
      const { state } = editor();
      const addsRows = style === "row" && selectedLooks(story, state).paragraph !== "row";
      const isRestyling = layerOf(style) === "paragraph" && !addsRows && !state.readOnly;
      if (!isRestyling || !splitsTable(story.formatting, state.doc, state.selection.main))
        return toggle(story, editor(), style);
      onRefused(PART_OF_TABLE);
      return true;
    };
    this.#tableMenu = readOnly ? undefined : new TableMenu(story, editor, onRefused);
    for (const { style, label, key } of readOnly ? [] : TOOLS) {
      const tool = iconButton(style, label, () => {
        if (tool.ariaDisabled === "true") return onRefused(ONLY_BODY);
        editor().focus();
        apply(style);
      });
      const keys = key
        .replace("Mod", /Mac|iP/.test(navigator.platform) ? "⌘" : "Ctrl")
        .replace(/-(.)/g, (_, first) => `+${first.toUpperCase()}`);
      tool.title = `${label} (${keys})`;
      tool.ariaPressed = "false";
      this.#buttons.set(style, tool);
    }
    const { opener, menu } = this.#tableMenu ?? {};
    fill(bar, ...this.#buttons.values(), opener, menu, this.#address);
    // The buttons act on the body, so they are off from when another text or a field takes the caret.
    const onFocus = (event: Event) => {
      const [target] = event.composedPath() as HTMLElement[];
      const takesKeys = target?.isContentEditable || target?.matches("input, textarea, select");
      if (!takesKeys || (event.target as Element).closest("dialog, .format-bar")) return;
      const isElsewhere = !editor().contentDOM.contains(target as Node);
      for (const tool of [...this.#buttons.values(), opener ?? []].flat())
        tool.ariaDisabled = isElsewhere ? "true" : null;
    };
    addEventListener("focusin", onFocus);
    // The selection stays in sight, and a phone keeps its keyboard up.
    bar.addEventListener("mousedown", (event) => event.preventDefault());

    // A heavily formatted story is shown plain until its marks are read, or the user edits it.
    let isRead = story.formatting.readAhead(MARKS_BEFORE_SHOWING);
    const styles = () => (isRead ? story.formatting : PLAIN);
    let drawn = styles().count;
    const drawNewMarks = () => styles().count !== drawn && redraw(editor());
    const readOn = () => {
      isRead = story.formatting.readAhead(MARKS_AT_ONCE);
      if (isRead) drawNewMarks();
      else setTimeout(readOn);
    };
    if (!isRead) requestAnimationFrame(() => setTimeout(readOn));
    story.onArrival(drawNewMarks);
    this.extension = [
      // The page hears of no move within the editor's shadow root, as from the find bar to the text.
      ViewPlugin.define(({ dom }) => {
        dom.addEventListener("focusin", onFocus);
        return { destroy: () => dom.removeEventListener("focusin", onFocus) };
      }),
      keptFormatting(story),
      formattedCopy((doc, range) => copyOf(story.formatting, doc, range)),
      tableInput(story, onRefused),
      tableSelection(story),
      styledText(styles, (state) => state.field(pendingLooks).paragraph),
      keymap.of([
        ...TOOLS.map(({ style, key }) => ({ key, run: () => apply(style) })),
        { key: "Alt-Enter", run: () => this.#tableMenu?.open() ?? false },
        ...paragraphKeys(story),
      ]),
      EditorView.updateListener.of(({ view, transactions }) => {
        if (transactions.length === 0 || !isRead) return;
        drawn = story.formatting.count;
        this.#refresh(story, view);
      }),
    ];
  }

  #refresh(story: Story, view: EditorView): void {
    const looks = selectedLooks(story, view.state);
    for (const [style, tool] of this.#buttons) {
      const layer = layerOf(style);
      const pressed = String(layer === "paragraph" ? looks.paragraph === style : !!looks[layer]);
      if (tool.ariaPressed !== pressed) tool.ariaPressed = pressed;
    }
    const { doc, selection } = view.state;
    const isInTable =
      looks.paragraph === "row" && isRow(story.formatting, doc.lineAt(selection.main.from));
    this.#tableMenu?.opener.toggleAttribute("hidden", !isInTable);
    const address = selectedLink(story, view)?.value ?? "";
    if (address === this.#address.textContent) return;
    say(this.#address, address);
    Object.assign(this.#address, { href: address, hidden: address === "" });
  }
}
