import { element } from "../element";
import { checkedInput } from "./checked-input";
import type { SignOff } from "./sign-offs";

/** The title with which a take keeps the headline that it went out with. It is empty if the story's does that. */
export function keptTitle({ fields }: SignOff, storyHeadline: string): string {
  const headline = fields.headline ?? "";
  return fields["own-headline"] || headline !== storyHeadline ? headline : "";
}

/** The box for a take's own headline. With nothing in it, the story's goes out. */
export function takeHeadline(title: string, onInput: () => void): [HTMLInputElement, HTMLElement] {
  const input = checkedInput(title, 4_000);
  input.placeholder = "The story’s";
  // It is above the words, which the editor may have yet to read.
  input.addEventListener("keydown", (event) => event.key === "Enter" && event.preventDefault());
  input.addEventListener("input", onInput);
  const label = "This take’s own title (optional)";
  return [input, element("label", { class: "take-title" }, label, input)];
}
