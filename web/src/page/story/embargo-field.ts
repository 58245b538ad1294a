import { GIVEN_UP, HALF_TYPED, isShortened, type Story } from "../../laptop";
import type { UndoOrder } from "../editor/undo-order";
import { button, element, fill, say } from "../element";
import { type Embargo, readEmbargo, spellTime, zonedTime, zoneOf } from "../embargo";
import { FIELD_LABELS, inWords } from "../fields";
import type { SetField } from "./field-undo";

const MAX_QUOTED = 60;

const halfTyped = new WeakSet<Story>();
const unstored = new WeakSet<Story>();

/** Whether the field shows something of which the story has nothing yet. */
export function isEmbargoUnentered(story: Story): boolean {
  return unstored.has(story);
}

/** Why this page must not sign off, if anybody has left half of a date in the field. */
export function unfinishedEmbargo(story: Story): string | undefined {
  if (!halfTyped.has(story) && !story.isEmbargoUnfinished) return undefined;
  return "The embargo is unfinished. Finish it or remove it first.";
}

/**
 * The embargo, stored as an instant and shown on this laptop's clock, and the line under it that
 * says when it is not usable.
 *
 * Typing one date, or picking it, passes through others. So it is stored when its user leaves the
 * field or presses Enter. An editor's later time is stored at once, since that lets nothing out,
 * and she can take it back. For half of a date only a marker is stored, which blocks sign-offs.
 */
export function embargoField(
  story: Story,
  setField: SetField,
  readOnly: boolean,
  isEditor: () => boolean,
  undoOrder: UndoOrder,
): HTMLElement[] {
  const control = element("input", {
    type: "datetime-local",
    name: "embargo",
    min: "1970-01-02T00:00",
    max: "9999-12-30T23:59",
    ...(readOnly && { readonly: "" }),
  });
  const zone = document.createTextNode("");
  const trouble = element("div", { class: "warning embargo-trouble", role: "status" });
  const rival = element("small", { class: "rival", role: "status" });
  const field = element(
    "label",
    { class: "field embargo" },
    element("span", {}, FIELD_LABELS.embargo, zone),
    control,
    rival,
  );
  let isEntering = false;
  /** The story's value that the control started from. */
  let shown = "";

  const entered = () => control.value && spellTime(new Date(control.value));
  const isChanged = () =>
    control.validity.valid && control.value !== localValue(readEmbargo(shown));
  const isUnentered = () => isChanged() || !control.validity.valid;
  const save = (value: string) => {
    if (value !== story.field("embargo")) setField("embargo", value);
    else if (story.isEmbargoUnfinished) story.setField("embargo", value);
  };
  const unmark = () => {
    if (halfTyped.has(story) && story.isEmbargoUnfinished) story.setField("embargo", GIVEN_UP);
  };
  const mark = () => {
    const stored = story.field("embargo");
    if (control.validity.valid) {
      if (!isChanged()) unmark();
    } else if (!story.isEmbargoUnfinished && (isEditor() || !isShortened(stored, HALF_TYPED))) {
      story.setField("embargo", HALF_TYPED);
    }
  };
  const settle = (value: () => string) => () => {
    save(value());
    showStored();
    control.focus();
  };
  const explain = () => {
    const embargo = readEmbargo(story.field("embargo"));
    const isHalfTyped = !control.validity.valid;
    halfTyped[isHalfTyped ? "add" : "delete"](story);
    unstored[isChanged() || (isHalfTyped && !story.isEmbargoUnfinished) ? "add" : "delete"](story);
    field.classList.toggle("unentered", isChanged());
    trouble.hidden = !isHalfTyped && !story.isEmbargoUnfinished && embargo.kind !== "unreadable";
    field.classList.toggle("troubled", !trouble.hidden);
    // Drawing it again would take a button from under the click that leaves the field.
    const drawn = `${story.isEmbargoUnfinished} ${shown}`;
    if (trouble.hidden || trouble.dataset.drawn === drawn) return;
    trouble.dataset.drawn = drawn;
    const [what, effect] =
      embargo.kind === "unreadable"
        ? [
            `The embargo “${embargo.value.slice(0, MAX_QUOTED).toWellFormed()}” is not a time.`,
            " Until it is put right, nobody can sign off.",
          ]
        : [
            "The embargo is unfinished.",
            story.isEmbargoUnfinished
              ? " Until it is put right, nobody can sign off."
              : " It is not saved, and colleagues still go by the old one.",
          ];
    const keep = settle(() => story.field("embargo"));
    fill(
      trouble,
      element("p", {}, element("strong", {}, what), effect),
      !readOnly &&
        embargo.kind === "time" &&
        button({ class: "button" }, keep, `Keep ${zonedTime(embargo.date)}`),
      !readOnly &&
        button(
          { class: "button" },
          settle(() => ""),
          "Remove it",
        ),
    );
  };
  const label = () => {
    control.dataset.value = shown;
    zone.data = zoneLabel(shown);
    explain();
  };
  const showStored = () => {
    // Setting it to "" would leave the parts of an unfinished date in place.
    control.value = control.min;
    shown = story.field("embargo");
    control.value = localValue(readEmbargo(shown));
    say(rival, "");
    label();
  };
  /** The control has no zone, so it must be drawn again if the laptop's has changed since. */
  const followZone = () => {
    if (zone.data !== zoneLabel(shown)) showStored();
  };
  const store = () => {
    followZone();
    if (!readOnly) mark();
    const isHarmless = () => isEditor() && !isShortened(story.field("embargo"), entered(), 0);
    if (!readOnly && isChanged() && (!isEntering || isHarmless())) {
      // Showing it again would wipe the part that is being typed.
      shown = entered();
      save(shown);
      say(rival, "");
    }
    // It may have been refused. And a time that the clocks skip is stored as the one an hour later.
    const isStale = control.validity.valid && (isChanged() || shown !== story.field("embargo"));
    if (!isEntering && isStale) showStored();
    else label();
  };
  /** The date does not change under the caret, or the next key would make one date of two. */
  const onFields = () => {
    const change = story.fieldChange("embargo");
    if (shown === story.field("embargo")) return explain();
    if (readOnly || !isEntering || !change) return showStored();
    say(rival, `${change.set.author.user} has made it “${inWords("embargo", change.value)}”`);
  };
  const enter = () => {
    isEntering = false;
    store();
  };
  /** Firefox leaves a lone digit out of the value until its part loses the focus. */
  const enterInPlace = () => {
    if (!isEntering) return;
    control.blur();
    enter();
    control.focus();
  };
  const goOnEntering = () => {
    followZone();
    isEntering = true;
  };

  control.addEventListener("focus", followZone);
  control.addEventListener("pointerdown", goOnEntering);
  control.addEventListener("keydown", ({ key, ctrlKey, metaKey }) =>
    key === "Enter" || (key === "s" && (ctrlKey || metaKey)) ? enterInPlace() : goOnEntering(),
  );
  // The parts of a date send no input event until all are there.
  for (const event of ["input", "keyup"]) control.addEventListener(event, store);
  control.addEventListener("blur", enter);
  // This comes before the page asks whether anything is unsaved.
  addEventListener("beforeunload", enterInPlace, { capture: true });
  story.onFields(onFields);
  // An undo drops what has not been entered. Any other step would take the focus, and so enter it.
  const drop = () => {
    unmark();
    showStored();
  };
  undoOrder.include(() =>
    isUnentered() && control.matches(":focus") ? [{ action: Infinity, take: drop, show() {} }] : [],
  );
  showStored();
  return [field, trouble];
}

function zoneLabel(value: string): string {
  return ` · ${zoneOf(dateOf(readEmbargo(value)) ?? new Date())}`;
}

function dateOf(embargo: Embargo): Date | undefined {
  return embargo.kind === "time" ? embargo.date : undefined;
}

function localValue(embargo: Embargo): string {
  const date = dateOf(embargo);
  if (!date) return "";
  const local = new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString();
  const value = local.slice(0, 16);
  return value >= "1970-01-02" && value < "9999-12-31" ? value : "";
}
