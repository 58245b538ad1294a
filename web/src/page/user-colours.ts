/** Degrees on the colour wheel that are left out, since they are near the amber of the review’s cards. */
const AMBER = { from: 45, to: 120 };

/** A user's colour. It follows from the name alone, so it is the same on every screen. */
export function hueOf(user: string): number {
  // FNV-1a, whose high bits differ most between names that are alike.
  let hash = 0x811c9dc5;
  for (const character of `${user}  `)
    hash = Math.imul(hash ^ (character.codePointAt(0) as number), 0x01000193);
  const span = 360 - (AMBER.to - AMBER.from);
  return (AMBER.to + Math.floor(((hash >>> 0) / 2 ** 32) * span)) % 360;
}

/** Sets `--hue`, from which the style sheets mix a user's ink and tint. */
export function inColourOf<Target extends HTMLElement>(user: string, target: Target): Target {
  target.style.setProperty("--hue", String(hueOf(user)));
  return target;
}
