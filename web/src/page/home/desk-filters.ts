import type { StorySummary } from "../../laptop";
import { button, element, say } from "../element";
import { offerKnownNames } from "../known-names";
import { fetchTopics, topicOptions } from "../topics";

const LABELS = {
  desk: "Desk",
  assignee: "Assignee",
  writer: "Writer",
  language: "Language",
  subject: "Subject",
  wire: "On the wire",
  since: "Since (UTC)",
  before: "Before (UTC)",
  order: "Order",
};
const WIRE = {
  "": "Sent or not",
  none: "Not sent",
  released: "Released",
  embargoed: "Embargoed",
  held: "Held",
  killed: "Killed",
};
type Name = keyof typeof LABELS;

/** Those for which a laptop keeps the facts. */
const ROUTING = ["desk", "assignee", "language"] as const;
const folded = (value: string) => value.trim().toLowerCase().normalize();

/** The list's filters by desk, person, language, subject, state on the wire and date, and its order. */
export class DeskFilters {
  readonly element = element("div", { class: "desk-filters" });
  /** Unfolds them, and says how many are set. */
  readonly opener = button({ class: "tool" }, () => this.#fold(!this.element.hidden));
  readonly #controls = new Map<Name, HTMLInputElement | HTMLSelectElement>();

  /** @param asked has them under the same names as the API does */
  constructor(asked: URLSearchParams, onChange: () => void) {
    for (const name of Object.keys(LABELS) as Name[]) {
      const value = asked.get(name) ?? "";
      const control = controlFor(name, value);
      control.value = value;
      control.addEventListener("input", () => {
        this.#fold(false);
        onChange();
      });
      this.#controls.set(name, control);
      this.element.append(
        element("label", {}, element("span", { class: "eyebrow" }, LABELS[name]), control),
      );
    }
    this.#fold(true);
  }

  #fold(isFolded: boolean): void {
    const set = Object.keys(this.values).length;
    this.element.hidden = isFolded;
    this.opener.ariaExpanded = String(!isFolded);
    this.opener.classList.toggle("in-use", set > 0);
    say(this.opener, set > 0 ? `More filters · ${set}` : "More filters");
  }

  /** The labels of those that leave stories out, and that cannot be applied to all of these. */
  undecidedFor(stories: readonly StorySummary[]): string[] {
    const decided: Name[] = ["order", ...(stories.every(({ routing }) => routing) ? ROUTING : [])];
    return (Object.keys(this.values) as Name[]).flatMap((name) =>
      decided.includes(name) ? [] : LABELS[name],
    );
  }

  /** Those of a laptop's stories that are not known to fail. `en` includes `en-GB`, as at the desk. */
  passing(stories: readonly StorySummary[]): StorySummary[] {
    const { values } = this;
    return stories.filter(({ routing }) =>
      ROUTING.every((name) => {
        if (!routing || !values[name]) return true;
        const [wanted, own] = [folded(values[name]), folded(routing[name])];
        return own === wanted || (name === "language" && own.startsWith(`${wanted}-`));
      }),
    );
  }

  /** Those that are set. */
  get values(): Partial<Record<Name, string>> {
    const all = [...this.#controls].map(([name, { value }]) => [name, value.trim().toWellFormed()]);
    return Object.fromEntries(all.filter(([, value]) => value));
  }
}

function controlFor(name: Name, value: string): HTMLInputElement | HTMLSelectElement {
  const option = (value: string, label: string) => element("option", { value }, label);
  if (name === "order")
    return element("select", {}, option("", "Latest first"), option("waiting", "Longest waiting"));
  if (name === "since" || name === "before")
    return element("input", { type: "date", max: "9999-12-31" });
  if (name === "wire")
    return element("select", {}, ...Object.entries(WIRE).map((each) => option(...each)));
  if (name !== "subject") {
    const input = element("input", { type: "text", autocapitalize: "none" });
    offerKnownNames(input, name);
    return input;
  }
  const select = element(
    "select",
    {},
    option("", "Any"),
    /^\d{8}$/.test(value) && option(value, value),
  );
  let isAsked = false;
  const load = async () => {
    if (isAsked) return;
    isAsked = true;
    const topics = await fetchTopics();
    const chosen = select.value;
    if (topics.some(({ code }) => code === value)) select.lastChild?.remove();
    select.append(...topicOptions(topics));
    select.value = chosen;
  };
  // There are over a thousand, and most visits need none.
  for (const event of ["pointerenter", "focus"]) select.addEventListener(event, load);
  if (value) void load();
  return select;
}
