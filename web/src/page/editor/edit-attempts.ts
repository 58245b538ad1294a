/** With Ctrl or ⌘: the keys that format, cut, undo and redo. */
const EDITING_SHORTCUT = /^(Key[BIKXYZ]|Period)$/;

/**
 * Hears each attempt to edit a text that is read-only. CodeMirror swallows most keys and the clipboard's
 * events there, so the browser never reports them as input.
 */
export function onEditAttempt(content: HTMLElement, listener: () => void): void {
  for (const type of ["beforeinput", "paste", "cut", "drop"])
    content.addEventListener(type, listener);
  content.addEventListener("keydown", ({ key, code, ctrlKey, metaKey, shiftKey, altKey }) => {
    const isCommand = ctrlKey || metaKey;
    const isStyle = (shiftKey && /^Digit[789]$/.test(code)) || (altKey && code === "Digit2");
    const isEdit =
      key === "Backspace" ||
      key === "Delete" ||
      (isCommand ? isStyle || EDITING_SHORTCUT.test(code) : key === "Enter");
    if (isEdit) listener();
  });
}
