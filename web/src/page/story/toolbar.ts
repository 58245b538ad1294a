import { element } from "../element";
import { iconButton } from "../icons";

/** The faces are first, since the bar is set from the right: so a new one moves no other button. */
const FIRST = ["people", "undo", "redo", "find"] as const;
/** A phone has these behind one button, so that the others are wide enough for a finger. */
const RARE = ["authors", "download", "theme", "link"] as const;
const LAST = ["history", "comments", "review", "wire"] as const;

type ToolName = (typeof FIRST | typeof RARE | typeof LAST)[number];
export type Tools = Partial<Record<ToolName, HTMLElement>>;

/** Puts the top bar's buttons in order. */
export function toolbar(tools: Tools): HTMLElement[] {
  const pick = (names: readonly ToolName[]) => names.flatMap((name) => tools[name] ?? []);
  const more = iconButton("more", "More tools", () => {
    more.ariaExpanded = String(more.ariaExpanded !== "true");
  });
  more.classList.add("more");
  const wide = matchMedia("(width >= 38rem)");
  more.hidden = wide.matches;
  wide.addEventListener("change", () => more.toggleAttribute("hidden", wide.matches));
  more.ariaExpanded = "false";
  addEventListener("click", (event) => {
    if (!event.composedPath().includes(more)) more.ariaExpanded = "false";
  });
  addEventListener("keydown", ({ key }) => {
    if (key === "Escape") more.ariaExpanded = "false";
  });
  const rare = element("div", { class: "rare-tools" }, ...pick(RARE));
  return [...pick(FIRST), more, rare, ...pick(LAST)];
}
