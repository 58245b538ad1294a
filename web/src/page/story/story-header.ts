import type { FieldName, Laptop, Section, Story } from "../../laptop";
import type { UndoOrder } from "../editor/undo-order";
import { element, say } from "../element";
import { FIELD_LABELS, URGENCIES } from "../fields";
import { claimUnseen } from "../review/review-annotations";
import { rangeOf } from "../review/steps";
import { embargoField } from "./embargo-field";
import type { SetField } from "./field-undo";

const MAX_LINE_LENGTH = 200;

type Control = HTMLInputElement | HTMLSelectElement;

/** Where the editors of the headline and of the note go. */
export type SectionHosts = Record<"headline" | "note", HTMLElement>;

/** The story's fields. Each key is an edit at once, so the save state covers them as well. */
export function storyHeader(
  laptop: Laptop,
  story: Story,
  setField: SetField,
  readOnly: boolean,
  hosts: SectionHosts,
  onRefused: (reason: string) => void,
  undoOrder: UndoOrder,
): HTMLElement {
  const field = (name: Exclude<FieldName, Section>, control: Control) => {
    const rival = element("small", { class: "rival", role: "status" });
    let shown = "";
    const show = () => {
      shown = story.field(name);
      showKeepingCaret(control, shown);
      say(rival, "");
    };
    /** A colleague's change that the control does not show. */
    const unshown = () => (story.field(name) === shown ? undefined : story.fieldChange(name));
    // A line does not change under the caret, or the next key would make one value of two.
    const onChanged = () => {
      const isInUse = !readOnly && control.matches("input:focus");
      const change = isInUse && control.value !== story.field(name) && unshown();
      if (change && change.set.author.user !== laptop.user)
        say(rival, `${change.set.author.user} has made it “${change.value}”`);
      else show();
    };
    control.name = name;
    control.ariaLabel = FIELD_LABELS[name];
    control.toggleAttribute(
      control instanceof HTMLSelectElement ? "disabled" : "readonly",
      readOnly,
    );
    if (readOnly && "placeholder" in control)
      control.placeholder = control.placeholder.replace(/^Add .*/, "None");
    control.addEventListener("input", () => {
      // A `maxlength` would cut a paste short and say nothing. A script may have set a longer value.
      if (control.value.length <= Math.max(MAX_LINE_LENGTH, story.field(name).length)) {
        const replaced = unshown();
        if (replaced) claimUnseen(story, [rangeOf(replaced.set)], 1, "too-soon");
        shown = control.value.toWellFormed();
        setField(name, shown);
      } else {
        show();
        onRefused(`The ${name} has at most ${MAX_LINE_LENGTH} characters.`);
      }
    });
    control.addEventListener("blur", show);
    story.onFields(onChanged);
    show();
    return element(
      "label",
      { class: `field ${name}` },
      element("span", {}, FIELD_LABELS[name]),
      control,
      rival,
    );
  };
  const line = (placeholder: string) =>
    element("input", { placeholder, dir: "auto", autocomplete: "off" });
  const urgencies = [["", "Not set"] as const, ...URGENCIES].map(([value, label]) =>
    element("option", { value }, label),
  );

  return element(
    "section",
    { class: "story-header", "aria-label": "Story details" },
    field("slug", line("Slug")),
    element("div", { class: "field headline" }, hosts.headline),
    element(
      "div",
      { class: "credits" },
      field("byline", line("Add a byline")),
      field("dateline", line("Add a place")),
    ),
    field("urgency", element("select", {}, ...urgencies)),
    ...embargoField(story, setField, readOnly, () => laptop.isEditor, undoOrder),
    element(
      "div",
      { class: "field note" },
      element("span", {}, FIELD_LABELS.note, element("em", {}, " · goes to clients")),
      hosts.note,
    ),
  );
}

/** Sets a control's value. A caret that is after the change keeps its distance from the end. */
function showKeepingCaret(control: Control, value: string): void {
  control.dataset.value = value;
  const old = control.value;
  if (old === value) return;
  const caret = "selectionStart" in control ? control.selectionStart : null;
  control.value = value;
  if (caret !== null && "setSelectionRange" in control && control === document.activeElement) {
    const moved = value.startsWith(old.slice(0, caret))
      ? caret
      : Math.max(0, caret + value.length - old.length);
    control.setSelectionRange(moved, moved);
  }
}
