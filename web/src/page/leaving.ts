let isForced = false;

/** Has the browser ask before the page is left, whenever that would lose something. */
export function warnBeforeLeaving(wouldLose: () => boolean): void {
  addEventListener("beforeunload", (event) => {
    if (!isForced && wouldLose()) event.preventDefault();
  });
}

/** For a page that may no longer be read. It is hidden at once, and no prompt holds up its reload. */
export function hideUntilReload(): void {
  isForced = true;
  document.body.inert = true;
  document.body.style.display = "none";
  document.title = "Quillhouse";
}
