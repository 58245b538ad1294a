import { element } from "../element";
import { FIELD_LABELS } from "./proof";

const WITH_ZONE = new Intl.DateTimeFormat(undefined, { dateStyle: "full", timeStyle: "long" });

/** The fields that go out with a sign-off. */
export function fieldList(fields: Record<string, string | undefined>): HTMLElement {
  const rows = Object.entries(FIELD_LABELS).flatMap(([name, label]) => {
    const value = fields[name];
    if (!value) return [];
    const isTime = name === "embargo" && !Number.isNaN(Date.parse(value));
    return [
      element("dt", { class: "eyebrow" }, label),
      element(
        "dd",
        { class: name, dir: "auto" },
        isTime ? WITH_ZONE.format(new Date(value)) : value,
      ),
    ];
  });
  return element(
    "dl",
    { class: "signed-fields", ...(rows.length === 0 && { hidden: "" }) },
    ...rows,
  );
}
