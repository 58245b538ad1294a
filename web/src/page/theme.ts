import { iconButton } from "./icons";
import { recall, remember } from "./preferences";

/** The page is as light or dark as the system until the user chooses. */
export function applyChosenTheme(): void {
  document.documentElement.style.colorScheme = recall("theme") ?? "";
}

export function themeButton(): HTMLElement {
  return iconButton("theme", "Switch between light and dark", () => {
    const { style } = document.documentElement;
    const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
    const next = (style.colorScheme || system) === "dark" ? "light" : "dark";
    style.colorScheme = next === system ? "" : next;
    remember("theme", style.colorScheme || undefined);
  });
}
