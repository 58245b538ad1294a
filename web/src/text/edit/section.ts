/**
 * A story's three texts, in the order of their numbers in the encoding. Each is a tree of characters
 * with a root of its own, and all three share one history, so one version covers them. Only an
 * insert at a root names its section: every other character is in its parent's.
 */
export const SECTIONS = ["body", "headline", "note"] as const;

export type Section = (typeof SECTIONS)[number];

/**
 * Sections share one `PieceTree`, and their left depths start this many bits apart. So a piece's
 * depth says which section it is in, and nothing more is stored or looked up.
 */
const DEPTH_BITS = 28;

/** The left depth of the root of the section that has this number. */
export function rootDepth(number: number): number {
  return number << DEPTH_BITS;
}

/** The section of a piece that has this left depth. */
export function sectionOf(leftDepth: number): Section {
  return SECTIONS[leftDepth >> DEPTH_BITS] as Section;
}
