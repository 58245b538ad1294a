/**
 * The first byte of an encoded edit: its kind in the low three bits, and flags for what is left
 * out because the reader can guess it.
 */
export const EditHeader = {
  KIND: 0x07,
  CONTINUE: 0,
  AT_ROOT: 1,
  RIGHT_OF: 2,
  LEFT_OF: 3,
  DELETE_FORWARD: 4,
  DELETE_BACKWARD: 5,
  FIELD: 6,
  SIGN_OFF: 7,

  STAMPED: 0x08,
  SAME_AUTHOR: 0x10,
  NEXT_NUMBER: 0x20,
  OWN_TARGET: 0x40,
  /** For an insert at a root, which has no target: the root is not the body's. */
  OTHER_ROOT: 0x40,
  SIZE_ONE: 0x80,

  // The same two bits, in the header of a field edit.
  ANNOTATION: 0x40,
  PRIVILEGED: 0x80,

  // The first byte of a stamp: twice the number of steps that it names, and these flags.
  SAW_COUNT: 0x3e,
  FOLLOWS_LAST_STAMP: 0x01,
  COUNTED_TRANSACTION: 0x40,
  EDIT_IS_TRANSACTION: 0x80,
} as const;

/**
 * Encodes a step before its author's `next` as the distance back from it, which is usually small.
 * The function is its own inverse.
 */
export function folded(step: number, next: number): number {
  return step < next ? next - 1 - step : step;
}
