import { type Child, element } from "../element";

/** Something to know before sending, with what can be done about it. */
export function warning(title: string, detail: string, ...actions: Child[]): HTMLElement {
  return element(
    "div",
    { class: "warning", role: "alert" },
    element("p", {}, element("strong", {}, title), ` ${detail}`),
    ...actions,
  );
}

/** A box that has to be ticked before its form can be sent. */
export function confirmation(label: string): HTMLElement {
  return element("label", {}, element("input", { type: "checkbox", required: "" }), label);
}
