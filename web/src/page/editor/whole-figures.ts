import { EditorSelection } from "@codemirror/state";
import { EditorView } from "@codemirror/view";

/** A plus or a minus, unless it joins two words or figures, as in 2024-25. */
const SIGNED = "(?<![\\p{L}\\p{N}%)+−-])[+−-]\\p{Nd}+";
/** More digits after a sign that groups or divides them, as in 12,400.5, 14:30 or 1’000. */
const GROUP = "(?:[.,:'’٫٬\u00a0\u2009\u202f]\\p{Nd}+)";
const FIGURE = new RegExp(`(?:${SIGNED}${GROUP}*|\\p{Nd}+${GROUP}+)\\p{L}*`, "gu");
const REACH = 64;

/** A double click selects a whole figure. CodeMirror would take the 400 of 12,400. */
export const wholeFigures = EditorView.mouseSelectionStyle.of((view, press) => {
  if (press.button !== 0 || press.detail !== 2 || press.shiftKey) return null;
  const at = view.posAtCoords(press, false);
  const start = Math.max(0, at - REACH);
  const found = [...view.state.sliceDoc(start, at + REACH).matchAll(FIGURE)].find(
    ({ index, 0: figure }) => start + index <= at && at <= start + index + figure.length,
  );
  if (!found) return null;
  let [from, to] = [start + found.index, start + found.index + found[0].length];
  return {
    update({ changes }) {
      [from, to] = [changes.mapPos(from, 1), changes.mapPos(to, -1)];
      to = Math.max(from, to);
    },
    get(event) {
      const head = view.posAtCoords(event, false);
      if (from <= head && head <= to) return EditorSelection.single(from, to);
      const word = view.state.wordAt(head) ?? { from: head, to: head };
      return head < from
        ? EditorSelection.single(to, word.from)
        : EditorSelection.single(from, word.to);
    },
  };
});
