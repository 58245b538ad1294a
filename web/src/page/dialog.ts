import { type Child, element } from "./element";
import { iconButton } from "./icons";

/** Opens a modal dialog, which leaves the page when it is closed. */
export function openDialog(kind: string, title: string, ...children: Child[]): HTMLDialogElement {
  const close = iconButton("close", "Close", () => dialog.close());
  const dialog: HTMLDialogElement = element(
    "dialog",
    { class: `workbench ${kind}`, "aria-label": title },
    element("div", { class: "pane-head" }, element("h2", {}, title), close),
    ...children,
  );
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}
