import { ViewPlugin } from "@codemirror/view";

/** How far CodeMirror lets the pointer go from a press on the selection, before it begins a new one. */
const SLACK_PIXELS = 10;

/**
 * Keeps a quick drag from moving other letters than the selected ones. The browser reports a move before the
 * drag that it begins, and CodeMirror would by then have selected up to it. So it is not told of that one move.
 */
export const wholeDrags = ViewPlugin.define((view) => {
  const listening = new AbortController();
  const { signal } = listening;
  let press: MouseEvent | undefined;
  const onPress = (event: MouseEvent) => {
    // CodeMirror leaves only a press on the selection to the browser.
    press = event.defaultPrevented ? undefined : event;
  };
  const onMove = (event: MouseEvent) => {
    if (event.buttons !== 1) press = undefined;
    if (!press) return;
    const distances = [event.clientX - press.clientX, event.clientY - press.clientY];
    if (distances.every((each) => Math.abs(each) < SLACK_PIXELS)) return;
    press = undefined;
    event.stopPropagation();
  };
  view.dom.addEventListener("mousedown", onPress, { signal });
  addEventListener("mousemove", onMove, { capture: true, signal });
  return { destroy: () => listening.abort() };
});
