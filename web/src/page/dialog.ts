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

/** Keeps the user from closing the dialog that has `content` until `work` is over. */
export async function keepOpen(content: Element, work: Promise<void>): Promise<void> {
  const dialog = content.closest("dialog");
  const close = dialog?.querySelector(".pane-head button");
  const refuse = (event: Event) => event.preventDefault();
  // Without `closedby`, browsers that support it let a page cancel only the first Escape.
  dialog?.setAttribute("closedby", "none");
  dialog?.addEventListener("cancel", refuse);
  close?.setAttribute("disabled", "");
  try {
    await work;
  } finally {
    dialog?.removeAttribute("closedby");
    dialog?.removeEventListener("cancel", refuse);
    close?.removeAttribute("disabled");
  }
}
