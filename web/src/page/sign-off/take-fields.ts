import { element } from "../element";
import { listed } from "../format";
import { findInvisible } from "./invisible-characters";
import type { SignOff } from "./sign-offs";
import type { PlacedTake } from "./takes";
import { confirmation, warning } from "./warning";

/** The box for a take's own headline. With nothing in it, the story's goes out. */
export function takeHeadline(
  earlier: SignOff | undefined,
  onInput: () => void,
): [HTMLInputElement, HTMLElement] {
  const input = element("input", { maxlength: "4000", dir: "auto", placeholder: "The story’s" });
  input.value = earlier?.fields["own-headline"] ? (earlier.fields.headline ?? "") : "";
  // It is above the words, which the editor may have yet to read.
  input.addEventListener("keydown", (event) => event.key === "Enter" && event.preventDefault());
  input.addEventListener("input", () => {
    const isClean = findInvisible(input.value).length === 0;
    input.setCustomValidity(isClean ? "" : "This has invisible characters. Type it again.");
    onInput();
  });
  const label = "This take’s own title (optional)";
  return [input, element("label", { class: "take-title" }, label, input)];
}

/**
 * Clients would have the same words in two items, and a correction of one would miss the other. Or they
 * would get words that they were told to withdraw.
 */
export function overlapWarning(takes: readonly PlacedTake[]): HTMLElement | undefined {
  if (takes.length === 0) return undefined;
  const killed = takes.filter(({ item }) => item.state === "killed");
  const live = takes.filter((it) => !killed.includes(it));
  const said = [
    killed.length > 0 && `Some of these words were killed, in ${named(killed)}.`,
    live.length > 0 && `Some of these words are in ${named(live)} already.`,
  ];
  return warning(
    said.filter(Boolean).join(" "),
    live.length > 0
      ? "To change a take, update or correct it."
      : "Clients were told to withdraw them.",
    confirmation("Send them again"),
  );
}

function named(takes: readonly PlacedTake[]): string {
  const numbers = takes.map(({ number }) => number).sort((a, b) => a - b);
  return `${takes.length > 1 ? "takes" : "take"} ${listed(numbers.map(String))}`;
}
