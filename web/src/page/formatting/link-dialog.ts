import type { EditorView } from "@codemirror/view";
import { type Span, type Story, takes } from "../../laptop";
import { openDialog } from "../dialog";
import { PinnedSelection } from "../editor/pinned-selection";
import { button, element } from "../element";
import { setLook } from "./commands";
import { formattedAs } from "./edit-plan";

/** A link is followed no further than this from the caret. */
const REACH = 2_000;

/** The link that the selection is in, or that the caret touches. */
export function selectedLink({ formatting }: Story, { state }: EditorView): Span | undefined {
  const { from, to } = state.selection.main;
  if (
    !formatting.inlineSpans(Math.max(0, from - 1), from + 1).some(({ style }) => style === "link")
  )
    return undefined;
  return formatting
    .inlineSpans(Math.max(0, from - REACH), Math.min(state.doc.length, from + REACH))
    .find((span) => span.style === "link" && span.from <= from && to <= span.to);
}

/** Completes what people type, such as "police.example" or "desk@wire.example". */
function addressIn(typed: string): string | undefined {
  const words = typed.trim().toWellFormed();
  const scheme = /^[^\s:/]+@[^\s:/]+$/.test(words)
    ? "mailto:"
    : /^[^\s:/]+\.[^\s:/]/.test(words)
      ? "https://"
      : "";
  const address = scheme + (/^tel:/i.test(words) ? words.replaceAll(" ", "") : words);
  return takes("link", address) && URL.canParse(address) ? address : undefined;
}

/** Asks for the address of the selected words. With none selected, the address is typed as its own link. */
export function askForLink(story: Story, view: EditorView): boolean {
  if (view.state.readOnly) return false;
  const link = selectedLink(story, view);
  const { main } = view.state.selection;
  const words = main.empty && link ? link : main;
  const pinned = new PinnedSelection(story, words.from, words.to);
  const finish = (value: string | undefined) => {
    dialog.close();
    view.focus();
    const { anchor: from, head: to } = pinned.now();
    if (from < to || !value) return void setLook(story, view, { from, to }, "link", value);
    view.dispatch({
      changes: { from, insert: value },
      selection: { anchor: from + value.length },
      annotations: formattedAs.of({
        spans: [{ from, to: from + value.length, style: "link", value }],
      }),
      userEvent: "input",
    });
  };
  const box = element("input", {
    value: link?.value ?? "",
    inputmode: "url",
    autocapitalize: "off",
    autofocus: "",
    required: "",
  });
  box.addEventListener("input", () =>
    box.setCustomValidity(
      addressIn(box.value) ? "" : "Give a web address, an e-mail address or a tel: number.",
    ),
  );
  const form = element(
    "form",
    {},
    element(
      "label",
      { class: "link-address" },
      element("span", { class: "eyebrow" }, "Address"),
      box,
    ),
    element(
      "div",
      { class: "dialog-actions" },
      element("button", { class: "button primary" }, link ? "Change the link" : "Add the link"),
      link && button({ class: "button" }, () => finish(undefined), "Remove the link"),
    ),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    finish(addressIn(box.value));
  });
  const dialog = openDialog("brief", "Link", form);
  box.select();
  return true;
}
