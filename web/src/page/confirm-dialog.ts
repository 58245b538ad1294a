import { button, element } from "./element";

/**
 * Asks something in a modal dialog, and says whether the user chose `risky`. The `safe` answer has
 * the focus, and is also what Escape means. Without `risky` it only informs.
 */
export function ask(
  title: string,
  paragraphs: string[],
  safe: string,
  risky?: string,
): Promise<boolean> {
  const dialog: HTMLDialogElement = element(
    "dialog",
    { "aria-label": title },
    element("h2", {}, title),
    ...paragraphs.map((words) => element("p", {}, words)),
    button({ class: "button primary" }, () => dialog.close(), safe),
    " ",
    risky !== undefined && button({ class: "button" }, () => dialog.close("risky"), risky),
  );
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.addEventListener("close", () => {
      dialog.remove();
      resolve(dialog.returnValue === "risky");
    });
  });
}
