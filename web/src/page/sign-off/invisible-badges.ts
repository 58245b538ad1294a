import { type Extension, Prec } from "@codemirror/state";
import { Decoration, EditorView, WidgetType } from "@codemirror/view";
import { type Child, element } from "../element";
import { findInvisible, type InvisibleRun, nameInvisible } from "./invisible-characters";

/**
 * Draws a badge in place of each run of invisible characters. They then have no effect on the words
 * around them, which appear in the order in which a customer's system will read them.
 */
export function withInvisibleBadges(text: string): Child[] {
  let from = 0;
  const parts = findInvisible(text).flatMap((run) => {
    const visible = text.slice(from, run.from);
    from = run.to;
    return [visible, badge(text.slice(run.from, run.to))];
  });
  return [...parts, text.slice(from)];
}

/** The same for a text that CodeMirror shows. */
export function invisibleBadges(text: string, runs: readonly InvisibleRun[]): Extension {
  const badges = runs.map(({ from, to }) =>
    Decoration.replace({ widget: new Badge(text.slice(from, to)) }).range(from, to),
  );
  return Prec.highest(EditorView.decorations.of(Decoration.set(badges)));
}

class Badge extends WidgetType {
  constructor(readonly run: string) {
    super();
  }

  override toDOM(): HTMLElement {
    return badge(this.run);
  }
}

function badge(run: string): HTMLElement {
  // The badge's letters must not decide the direction of the line, so `bdi` isolates them.
  return element("bdi", { class: "invisible", title: "Invisible characters" }, nameInvisible(run));
}
