import { element } from "../element";
import { readEmbargo, zonedTime } from "../embargo";
import { FIELD_LABELS, FIELD_NAMES, inWords } from "../fields";
import { revealed } from "./revealed";

/** The fields that go out with a sign-off. The embargo is always stated, even when there is none. */
export function fieldList(
  fields: Record<string, string | undefined>,
  nowMillis: number,
): HTMLElement {
  const rows = FIELD_NAMES.flatMap((name) => {
    const value = fields[name] ?? "";
    if (value === "" && name !== "embargo") return [];
    return [
      element("dt", { class: "eyebrow" }, FIELD_LABELS[name]),
      name === "embargo"
        ? embargoLine(value, nowMillis)
        : element("dd", { class: name, dir: "auto" }, ...revealed(inWords(name, value))),
    ];
  });
  return element("dl", { class: "signed-fields" }, ...rows);
}

function embargoLine(value: string, nowMillis: number): HTMLElement {
  const embargo = readEmbargo(value);
  const line = (tone: string, words: string) =>
    element("dd", { class: `embargo ${tone}` }, ...revealed(words));
  switch (embargo.kind) {
    case "none":
      return line("over", "No embargo");
    case "time":
      return embargo.date.getTime() > nowMillis
        ? line("ahead", `Until ${zonedTime(embargo.date)}`)
        : line("ahead", `Already over, since ${zonedTime(embargo.date)}`);
    case "unfinished":
      return line("failed", "Unfinished");
    case "unreadable":
      return line("failed", `Not a time: ${embargo.value.slice(0, 60).toWellFormed()}`);
  }
}
