/**
 * One gesture makes one action. A button often gives its place to another, or to the text, as soon
 * as it is pressed. So the rest of a double click that began on a control is dropped, wherever it
 * lands, and so are the repeats of a key that is held on one.
 */

export const CONTROLS = "button, a, summary, [type=checkbox], label:has([type=checkbox])";
const REPEATABLE = "data-repeatable";

/** Marks a button that takes one step, such as Next or Undo. People press those quickly on purpose. */
export function repeatable(button: HTMLButtonElement): HTMLButtonElement {
  button.setAttribute(REPEATABLE, "");
  return button;
}

/** Applies the rule to every control that this page will ever have. */
export function dropRepeatedPresses(): void {
  // A double click whose first half this page never saw began on the link that led here.
  let beganOnControl = true;
  const onMouse = (event: MouseEvent) => {
    if (event.detail > 1 && beganOnControl) drop(event);
    else if (event.type === "mousedown") beganOnControl = actsOnce(event);
  };
  for (const type of ["mousedown", "click", "dblclick"] as const)
    addEventListener(type, onMouse, true);

  let heldOnControl: string | undefined;
  const onKey = (event: KeyboardEvent) => {
    if (!event.repeat)
      heldOnControl = ["Enter", " "].includes(event.key) && actsOnce(event) ? event.key : undefined;
    else if (event.key === heldOnControl) drop(event);
  };
  addEventListener("keydown", onKey, true);
}

function actsOnce(event: Event): boolean {
  const [target] = event.composedPath();
  const control = target instanceof Element ? target.closest(CONTROLS) : null;
  return control !== null && !control.hasAttribute(REPEATABLE);
}

export function drop(event: Event): void {
  event.preventDefault();
  event.stopImmediatePropagation();
}
