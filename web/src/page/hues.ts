/** Degrees on the colour wheel. None is near the amber of the review marks. */
const HUES = [255, 350, 160, 300, 30, 205, 130, 325, 230, 10];

const given = new Map<string, number>();

/** A user's colour. The first ten to appear on this page all differ. */
export function hueOf(user: string): number {
  let hue = given.get(user);
  if (hue === undefined) {
    hue = HUES[given.size % HUES.length] ?? 0;
    given.set(user, hue);
  }
  return hue;
}

/** Sets `--hue`, from which the style sheets mix a user's ink and tint. */
export function inColourOf<Target extends HTMLElement>(user: string, target: Target): Target {
  target.style.setProperty("--hue", String(hueOf(user)));
  return target;
}
