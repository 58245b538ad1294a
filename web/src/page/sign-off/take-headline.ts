import { element } from "../element";
import { findInvisible } from "./invisible-characters";
import type { SignOff } from "./sign-offs";

/** The title with which a take keeps the headline that it went out with. It is empty if the story's does that. */
export function keptTitle({ fields }: SignOff, storyHeadline: string): string {
  const headline = fields.headline ?? "";
  return fields["own-headline"] || headline !== storyHeadline ? headline : "";
}

/** The box for a take's own headline. With nothing in it, the story's goes out. */
export function takeHeadline(title: string, onInput: () => void): [HTMLInputElement, HTMLElement] {
  const input = element("input", { maxlength: "4000", dir: "auto", placeholder: "The story’s" });
  const check = () => {
    const isClean = findInvisible(input.value).length === 0;
    input.setCustomValidity(isClean ? "" : "This has invisible characters. Type it again.");
  };
  input.value = title;
  check();
  // It is above the words, which the editor may have yet to read.
  input.addEventListener("keydown", (event) => event.key === "Enter" && event.preventDefault());
  input.addEventListener("input", () => {
    check();
    onInput();
  });
  const label = "This take’s own title (optional)";
  return [input, element("label", { class: "take-title" }, label, input)];
}
