import { element } from "../element";
import { FIELD_LABELS, FIELD_NAMES, inWords } from "../fields";

/** The fields that go out with a sign-off. */
export function fieldList(fields: Record<string, string | undefined>): HTMLElement {
  const rows = FIELD_NAMES.flatMap((name) => {
    const value = fields[name];
    if (!value) return [];
    return [
      element("dt", { class: "eyebrow" }, FIELD_LABELS[name]),
      element("dd", { class: name, dir: "auto" }, inWords(name, value)),
    ];
  });
  return element(
    "dl",
    { class: "signed-fields", ...(rows.length === 0 && { hidden: "" }) },
    ...rows,
  );
}
