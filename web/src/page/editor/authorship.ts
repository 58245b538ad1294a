import { type Extension, RangeSetBuilder, StateEffect, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { hueOf } from "../user-colours";

export const colourByAuthor = StateEffect.define<boolean>();

export const colouredByAuthor = StateField.define<boolean>({
  create: () => false,
  update: (on, { effects }) => effects.find((each) => each.is(colourByAuthor))?.value ?? on,
});

/** On request, tints the text on screen by who typed it. It costs nothing while it is off. */
export function authorship(story: Story): Extension {
  return [
    colouredByAuthor,
    EditorView.decorations.of((view) =>
      view.state.field(colouredByAuthor) ? tints(story, view) : Decoration.none,
    ),
  ];
}

function tints(story: Story, view: EditorView): DecorationSet {
  const ranges: { from: number; to: number; user: string }[] = [];
  for (const visible of view.visibleRanges) {
    for (const stretch of story.stretches(visible.from, visible.to, () => true)) {
      const from = Math.max(visible.from, stretch.at);
      const to = Math.min(visible.to, stretch.at + stretch.length);
      if (from >= to) continue;
      const { user } = stretch.typed.author;
      const last = ranges.at(-1);
      if (last?.user === user && last.to === from) last.to = to;
      else ranges.push({ from, to, user });
    }
  }
  const builder = new RangeSetBuilder<Decoration>();
  for (const { from, to, user } of ranges) {
    const attributes = { title: user, style: `--hue: ${hueOf(user)}` };
    builder.add(from, to, Decoration.mark({ class: "by-author", attributes }));
  }
  return builder.finish();
}
