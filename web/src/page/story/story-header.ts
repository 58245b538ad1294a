import type { FieldName, Section, Story } from "../../laptop";
import { element } from "../element";
import { FIELD_LABELS, URGENCIES } from "../fields";

type Control = HTMLInputElement | HTMLSelectElement;

/** Where the editors of the headline and of the note go. */
export type SectionHosts = Record<"headline" | "note", HTMLElement>;

/** The story's fields. Each key is an edit at once, so the save state covers them as well. */
export function storyHeader(story: Story, readOnly: boolean, hosts: SectionHosts): HTMLElement {
  const field = (name: Exclude<FieldName, Section>, control: Control, form = AS_TYPED) => {
    // A date need not come back from its stored form as it was typed.
    let typed: string | undefined;
    // Half of a date reads as none, or as the year 2. Either would lift the embargo for everybody.
    let unfinished = false;
    const show = () => {
      if (unfinished || story.field(name) === typed) return;
      typed = undefined;
      showKeepingCaret(control, form.shown(story.field(name)));
    };
    control.name = name;
    control.toggleAttribute(
      control instanceof HTMLSelectElement ? "disabled" : "readonly",
      readOnly,
    );
    if (readOnly && "placeholder" in control)
      control.placeholder = control.placeholder.replace(/^Add .*/, "None");
    const store = () => {
      unfinished = control.validity.badInput || control.validity.rangeUnderflow;
      if (unfinished) return;
      typed = form.stored(control.value.toWellFormed());
      story.setField(name, typed);
      control.dataset.value = control.value;
    };
    control.addEventListener("input", store);
    control.addEventListener("blur", () => {
      // Emptying the last part of a date sends no input event.
      if (unfinished) store();
      if (!unfinished) return;
      unfinished = false;
      typed = undefined;
      show();
    });
    story.onFields(show);
    show();
    return element(
      "label",
      { class: `field ${name}` },
      element("span", {}, FIELD_LABELS[name]),
      control,
    );
  };
  const line = (placeholder: string) =>
    element("input", { placeholder, maxlength: "200", dir: "auto", autocomplete: "off" });
  const urgencies = [["", "Not set"] as const, ...URGENCIES].map(([value, label]) =>
    element("option", { value }, label),
  );
  const embargo = element("input", {
    type: "datetime-local",
    min: "1970-01-02T00:00",
    max: "9999-12-31T23:59",
  });

  return element(
    "section",
    { class: "story-header", "aria-label": "Story details" },
    field("slug", line("Slug")),
    element("div", { class: "field headline" }, hosts.headline),
    field("byline", line("Add a byline")),
    field("dateline", line("Add a place")),
    field("urgency", element("select", {}, ...urgencies)),
    field("embargo", embargo, AS_INSTANT),
    element(
      "div",
      { class: "field note" },
      element("span", {}, FIELD_LABELS.note, element("em", {}, " · goes to clients")),
      hosts.note,
    ),
  );
}

const AS_TYPED = { shown: (value: string) => value, stored: (value: string) => value };

/** Stored as an instant in UTC, and shown on this laptop's clock. */
const AS_INSTANT = {
  shown(value: string): string {
    const date = new Date(value);
    if (Number.isNaN(date.getTime())) return "";
    return new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
  },
  stored: (value: string) => value && new Date(value).toISOString().replace(".000", ""),
};

/** A caret that is after what changed keeps its distance from the end. */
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
