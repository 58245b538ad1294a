import { CONTROLS, drop } from "./single-press";

interface Press {
  readonly control: Element;
  readonly ancestors: readonly Element[];
  /** Where the control was. Letting go anywhere else cancels the press, as usual. */
  readonly box: DOMRect;
  /** All the controls that the page then had. */
  readonly others: ReadonlySet<Element>;
}

/**
 * A press goes to the control that it began on. Colleagues move and redraw panels at any moment. If
 * that falls between a button going down and coming up, a browser drops the click, or gives a tap to
 * whatever is there by then. This must see each click before any listener that drops it.
 */
export function keepPressesOnTheirControls(): void {
  let press: Press | undefined;
  /** The control that has been let go, and has yet to get its click. */
  let owed: Element | undefined;
  const onDown = (event: PointerEvent) => {
    const control = event.button === 0 ? controlAt(event) : undefined;
    press = control && {
      control,
      ancestors: ancestorsOf(control),
      box: control.getBoundingClientRect(),
      others: new Set(document.querySelectorAll(CONTROLS)),
    };
  };
  const deliver = (event: MouseEvent) => {
    const control = owed;
    owed = undefined;
    if (!control?.matches(":disabled")) control?.dispatchEvent(new MouseEvent("click", event));
  };
  const onUp = (event: MouseEvent) => {
    if (press && isIn(press.box, event))
      owed = press.control.isConnected ? press.control : redrawn(press);
    press = undefined;
    // The browser's own click, if it makes one, comes in this same task.
    if (owed) setTimeout(deliver, 0, event);
  };
  const onClick = (event: MouseEvent) => {
    if (!owed || owed === controlAt(event)) owed = undefined;
    else {
      drop(event);
      deliver(event);
    }
  };
  const cancel = () => {
    press = undefined;
  };
  addEventListener("contextmenu", cancel, true);
  addEventListener("pointerdown", onDown, true);
  // A tap ends with this too, and a scroll does not.
  addEventListener("mouseup", onUp, true);
  addEventListener("click", onClick, true);
}

/** The pressed control's twin, if all that left the page with it has been drawn again just the same. */
function redrawn({ control, ancestors, others }: Press): Element | undefined {
  const depth = ancestors.findIndex((each) => each.isConnected);
  const twins = [...(ancestors[depth]?.querySelectorAll(CONTROLS) ?? [])].filter((each) => {
    if (others.has(each) || !each.isEqualNode(control)) return false;
    return ancestorsOf(each)[depth - 1]?.isEqualNode(ancestors[depth - 1] ?? null);
  });
  return twins.length === 1 ? twins[0] : undefined;
}

/** From the element itself outwards. */
function ancestorsOf(element: Element | null): Element[] {
  return element ? [element, ...ancestorsOf(element.parentElement)] : [];
}

function controlAt({ target }: Event): Element | undefined {
  return (target instanceof Element && target.closest(CONTROLS)) || undefined;
}

function isIn({ left, right, top, bottom }: DOMRect, { clientX, clientY }: MouseEvent): boolean {
  return left <= clientX && clientX <= right && top <= clientY && clientY <= bottom;
}
