import { type Child, element } from "./element";

/** The bar at the top of every page. */
export function topBar(...children: Child[]): HTMLElement {
  const brand = element(
    "a",
    { class: "brand", href: "/", "aria-label": "Quillhouse: all stories" },
    element("img", { src: "/icon.svg", alt: "", width: "24", height: "24" }),
    element("span", {}, "Quillhouse"),
  );
  return element("header", { class: "masthead" }, brand, ...children);
}
