import { element, say } from "../element";
import { readEmbargo, zonedTime } from "../embargo";
import { inWords } from "../fields";
import { fetchTopics } from "../topics";
import { withInvisibleBadges } from "./invisible-badges";
import { SENT_FIELDS, SENT_LABELS, sentValue } from "./sent-fields";

/** The fields that go out with a sign-off. It says so if there is no headline, or no embargo. */
export function fieldList(
  fields: Record<string, string | undefined>,
  nowMillis: number,
): HTMLElement {
  const rows = SENT_FIELDS.flatMap((name) => {
    const value = sentValue(fields, name);
    const label = element("dt", { class: "eyebrow" }, SENT_LABELS[name]);
    if (name === "embargo") return [label, embargoLine(value, nowMillis)];
    if (name === "subjects" && value !== "") return [label, subjectsLine(value)];
    if (value !== "") {
      return [
        label,
        element("dd", { class: name, dir: "auto" }, ...withInvisibleBadges(inWords(name, value))),
      ];
    }
    return name === "headline"
      ? [label, element("dd", { class: "headline none" }, "No headline")]
      : [];
  });
  return element("dl", { class: "signed-fields" }, ...rows);
}

function subjectsLine(codes: string): HTMLElement {
  const line = element("dd", { dir: "auto" }, codes);
  void fetchTopics().then((topics) =>
    say(
      line,
      codes.replace(/\d+/g, (code) => topics.find((it) => it.code === code)?.name || code),
    ),
  );
  return line;
}

function embargoLine(value: string, nowMillis: number): HTMLElement {
  const embargo = readEmbargo(value);
  const line = (tone: string, words: string) =>
    element("dd", { class: `embargo ${tone}` }, ...withInvisibleBadges(words));
  switch (embargo.kind) {
    case "none":
      return line("over", "No embargo");
    case "time":
      return embargo.date.getTime() > nowMillis
        ? line("ahead", `Until ${zonedTime(embargo.date)}`)
        : line("ahead", `Already over, since ${zonedTime(embargo.date)}`);
    case "unreadable":
      return line("failed", `Not a time: ${embargo.value.slice(0, 60).toWellFormed()}`);
  }
}
