/** What browsers give as the `keyCode` of a key that an input method has taken. */
const TAKEN = 229;

/**
 * A key that belongs to an input method, such as the Enter that picks a Japanese word, acts on
 * nothing else. It is stopped here, so no handler on the page has to check. Only CodeMirror sees it,
 * which follows compositions by their keys, and knows not to act on them.
 */
export function hideInputMethodKeys(): void {
  const hide = (event: KeyboardEvent) => {
    // Safari ends the composition before it sends the key, so `isComposing` is not enough.
    if (!event.isComposing && event.keyCode !== TAKEN) return;
    const [target] = event.composedPath();
    const isInEditor = target instanceof HTMLElement && target.isContentEditable;
    if (isInEditor && event.eventPhase === Event.CAPTURING_PHASE) return;
    event.stopPropagation();
    // The browser itself would submit a form, or close a dialog.
    if (!isInEditor && ["Enter", "Escape"].includes(event.key)) event.preventDefault();
  };
  for (const capture of [true, false]) document.addEventListener("keydown", hide, capture);
}
