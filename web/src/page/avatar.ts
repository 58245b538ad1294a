import { element } from "./element";
import { inColourOf } from "./user-colours";

/** A disc with a user's initials. It is decoration: the name must be given beside it. */
export function avatar(user: string): HTMLElement {
  const words = user.replace(/@.*/, "").match(/[\p{L}\p{N}]+/gu) ?? ["?"];
  const initials = words.slice(0, 2).map((word) => [...word][0]);
  const attributes = { class: "avatar", "aria-hidden": "true", "data-initials": initials.join("") };
  return inColourOf(user, element("span", attributes));
}
