import { type Child, element, fill } from "../element";
import { inWords } from "../fields";
import { count, moment } from "../format";
import { withInvisibleBadges } from "./invisible-badges";
import { SENT_FIELDS, SENT_LABELS, sentValue } from "./sent-fields";
import type { SignOff } from "./sign-offs";
import { type Difference, differences } from "./word-diff";

const MAX_LISTED = 100;
const CONTEXT_LENGTH = 36;
const QUOTED_LENGTH = 160;

/**
 * Lists what has changed since an item last went. Words that were taken out appear only here, so
 * that the text below it is exactly what will go.
 */
export class ChangesSinceSent {
  readonly element = element("section", { class: "changes-since", "aria-label": "Changes" });
  readonly #earlier: SignOff;
  readonly #onPick: (at: number) => void;

  constructor(earlier: SignOff, onPick: (at: number) => void) {
    this.#earlier = earlier;
    this.#onPick = onPick;
  }

  say(message: string): void {
    fill(this.element, element("p", { class: "remark" }, message));
  }

  /** Returns the differences in the words. */
  show(oldText: string, text: string, fields: Record<string, string>): Difference[] {
    const { revision, signedAt, fields: oldFields } = this.#earlier;
    const inText = differences(oldText, text);
    const inFields = SENT_FIELDS.filter(
      (name) => sentValue(oldFields, name) !== sentValue(fields, name),
    );
    const since = `since version ${revision} (${moment(Date.parse(signedAt))})`;
    const total = inText.length + inFields.length;
    const rows = [
      ...inFields.map((name) =>
        element(
          "li",
          {},
          element("span", { class: "eyebrow" }, SENT_LABELS[name]),
          ...replacement(
            inWords(name, sentValue(oldFields, name)),
            inWords(name, sentValue(fields, name)),
          ),
        ),
      ),
      ...inText.slice(0, MAX_LISTED).map((difference) => this.#row(text, difference)),
      inText.length > MAX_LISTED &&
        element("li", { class: "remark" }, "The rest are underlined in the text."),
    ];
    fill(
      this.element,
      element(
        "h3",
        { class: "eyebrow" },
        `${total === 0 ? "No change" : count(total, "change")} ${since}`,
      ),
      total > 0 && element("ul", { tabindex: "0", "aria-label": "Each change" }, ...rows),
    );
    return inText;
  }

  /** For words that are the same, and would otherwise seem to have no change. */
  addFormatting(): void {
    const heading = this.element.querySelector("h3");
    if (heading) heading.textContent = heading.textContent.replace("No change", "The same words");
    this.element.append(element("p", { class: "remark" }, "The formatting or a link has changed."));
  }

  #row(text: string, { from, to, removed }: Difference): HTMLElement {
    const before = text.slice(Math.max(0, from - CONTEXT_LENGTH), from);
    const after = text.slice(to, to + CONTEXT_LENGTH);
    const lead = before.split("\n").at(-1) ?? "";
    const tail = after.split("\n")[0] ?? "";
    const row = element(
      "li",
      { dir: "auto" },
      ...quoted(lead.length === CONTEXT_LENGTH ? lead.replace(/^\S*/, "…") : lead),
      ...replacement(removed, text.slice(from, to)),
      ...quoted(tail.length === CONTEXT_LENGTH ? tail.replace(/\S*$/, "…") : tail),
    );
    row.addEventListener("click", () => this.#onPick(from));
    return row;
  }
}

function replacement(removed: string, added: string): Child[] {
  return [
    removed !== "" && element("del", {}, ...quoted(removed)),
    added !== "" && element("ins", {}, ...quoted(added)),
  ];
}

function quoted(text: string): Child[] {
  const half = QUOTED_LENGTH / 2;
  const brief =
    text.length > QUOTED_LENGTH ? `${text.slice(0, half)} […] ${text.slice(-half)}` : text;
  return withInvisibleBadges(brief.toWellFormed().replace(/\r?\n/g, " ¶ "));
}
