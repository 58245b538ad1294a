import { element } from "../element";
import { count } from "../format";
import { findInvisible } from "./invisible-characters";

/** A box whose words go to clients. Its form is not sent while they are too long, or have invisible characters. */
export function checkedInput(value: string, maxLength: number): HTMLInputElement {
  const input = element("input", { dir: "auto" });
  const fault = () => {
    if (input.value.length > maxLength)
      return `This takes at most ${count(maxLength, "character")}.`;
    return findInvisible(input.value).length > 0
      ? "This has invisible characters. Type it again."
      : "";
  };
  const check = () => input.setCustomValidity(fault());
  input.value = value;
  input.addEventListener("input", check);
  check();
  return input;
}
