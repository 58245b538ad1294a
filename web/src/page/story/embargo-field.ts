import type { Story } from "../../laptop";
import { button, element, fill } from "../element";
import {
  type Embargo,
  readEmbargo,
  spellTime,
  spellUnfinished,
  zonedTime,
  zoneOf,
} from "../embargo";
import { FIELD_LABELS } from "../fields";
import type { SetField } from "./field-undo";

const MAX_QUOTED = 60;

/**
 * The embargo, stored as an instant and shown on this laptop's clock, and the line under it that
 * says when it is not usable.
 *
 * A browser gives half of a date as no date at all. That is stored as unfinished from the first
 * key, so it blocks a sign-off on every laptop, and outlives this page.
 */
export function embargoField(story: Story, setField: SetField, readOnly: boolean): HTMLElement[] {
  const control = element("input", {
    type: "datetime-local",
    name: "embargo",
    min: "1970-01-02T00:00",
    max: "9999-12-30T23:59",
    ...(readOnly && { readonly: "" }),
  });
  const zone = document.createTextNode("");
  const trouble = element("div", { class: "warning embargo-trouble", role: "status" });
  const field = element(
    "label",
    { class: "field embargo" },
    element("span", {}, FIELD_LABELS.embargo, zone),
    control,
  );
  // What was stored from this control. Showing it again would wipe the parts typed so far.
  let typed: string | undefined;
  let shown: string | undefined;

  /** The control has no zone, so it must be drawn again if the laptop's has changed since. */
  const followZone = () => {
    if (zone.data === zoneLabel(story.field("embargo"))) return false;
    typed = shown = undefined;
    show();
    return true;
  };
  const store = () => {
    if (followZone()) return;
    const present = readEmbargo(story.field("embargo"));
    if (readOnly || (control.validity.valid && control.value === localValue(present))) {
      // Nothing was changed, unless the last part of an unfinished one has just been emptied.
      if (typed === undefined || present.kind !== "unfinished") return;
    }
    if (!control.validity.valid) typed = spellUnfinished(dateOf(present));
    else typed = control.value && spellTime(new Date(control.value));
    if (typed !== story.field("embargo")) setField("embargo", typed);
  };
  const settle = (value: string) => () => {
    typed = undefined;
    setField("embargo", value);
    control.focus();
  };
  const explain = (embargo: Embargo) => {
    const was = embargo.kind === "unfinished" && embargo.was;
    const what =
      embargo.kind === "unreadable"
        ? `The embargo “${embargo.value.slice(0, MAX_QUOTED).toWellFormed()}” is not a time.`
        : "The embargo is unfinished.";
    fill(
      trouble,
      element("p", {}, element("strong", {}, what), " Until it is put right, nobody can sign off."),
      !readOnly &&
        was &&
        button({ class: "button" }, settle(spellTime(was)), `Keep ${zonedTime(was)}`),
      !readOnly && button({ class: "button" }, settle(""), "Remove it"),
    );
  };
  const show = () => {
    const value = story.field("embargo");
    if (value === shown) return;
    shown = value;
    const embargo = readEmbargo(value);
    if (value !== typed) {
      typed = undefined;
      // Setting it to "" would leave the parts of an unfinished date in place.
      control.value = control.min;
      control.value = localValue(embargo);
    }
    control.dataset.value = value;
    zone.data = zoneLabel(value);
    trouble.hidden = embargo.kind === "none" || embargo.kind === "time";
    field.classList.toggle("troubled", !trouble.hidden);
    if (!trouble.hidden) explain(embargo);
  };

  for (const event of ["focus", "pointerdown", "keydown"])
    control.addEventListener(event, followZone);
  // The parts of a date send no input event until all are there.
  for (const event of ["input", "keyup", "blur"]) control.addEventListener(event, store);
  // A time that the clocks skip was stored as the one an hour later.
  control.addEventListener("blur", () => {
    const embargo = readEmbargo(story.field("embargo"));
    if (embargo.kind === "time") control.value = localValue(embargo);
  });
  story.onFields(show);
  show();
  return [field, trouble];
}

function zoneLabel(value: string): string {
  return ` · ${zoneOf(dateOf(readEmbargo(value)) ?? new Date())}`;
}

function dateOf(embargo: Embargo): Date | undefined {
  if (embargo.kind === "unfinished") return embargo.was;
  return embargo.kind === "time" ? embargo.date : undefined;
}

function localValue(embargo: Embargo): string {
  const date = dateOf(embargo);
  if (!date) return "";
  const local = new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString();
  const value = local.slice(0, 16);
  return value >= "1970-01-02" && value < "9999-12-31" ? value : "";
}
