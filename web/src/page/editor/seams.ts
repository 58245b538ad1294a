import type { Range } from "@codemirror/state";
import {
  Decoration,
  type DecorationSet,
  type EditorView,
  ViewPlugin,
  type ViewUpdate,
} from "@codemirror/view";

const SPACING = 512;
const SEAM = Decoration.mark({ class: "seam" });
/** Scripts that join their letters have spaces, and those without spaces have these. */
const HARMLESS = /[ 、。，]/;

/**
 * Invisible marks on some spaces of a long paragraph, at which a browser stops shaping text. Without
 * them it shapes all that is drawn of the paragraph, some 20,000 characters, again for each key.
 */
class Seams {
  marks: DecorationSet = Decoration.none;

  constructor(view: EditorView) {
    this.#fill(view);
  }

  update({ view, changes, docChanged, viewportChanged }: ViewUpdate): void {
    this.marks = this.marks.map(changes);
    if (docChanged || viewportChanged) this.#fill(view);
  }

  /** Those that are there stay where they are, or the text between them would be shaped again. */
  #fill({ state: { doc }, visibleRanges, viewportLineBlocks }: EditorView): void {
    const seams: Range<Decoration>[] = [];
    for (const line of viewportLineBlocks.filter(({ length }) => length > 2 * SPACING)) {
      for (const visible of visibleRanges) {
        let last = Math.max(line.from, visible.from);
        const end = Math.min(line.to, visible.to);
        const fillUpTo = (next: number) => {
          for (; next - last > 2 * SPACING; last += SPACING) {
            const found = doc.sliceString(last + SPACING, last + SPACING + 64).search(HARMLESS);
            const at = last + SPACING + found;
            if (found >= 0) seams.push(SEAM.range(at, at + 1));
          }
          last = next;
        };
        for (const old = this.marks.iter(last); old.value && old.from < end; old.next()) {
          fillUpTo(old.from);
          seams.push(SEAM.range(old.from, old.to));
        }
        fillUpTo(end);
      }
    }
    this.marks = Decoration.set(seams, true);
  }
}

export const seams = ViewPlugin.fromClass(Seams, { decorations: ({ marks }) => marks });
