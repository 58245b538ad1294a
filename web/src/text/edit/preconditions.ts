/** Bytes that are not what they claim to be. The answer is a refusal, never a crash. */
export class MalformedError extends Error {}

/** A caller's mistake, found before anything has changed. */
export function checkArgument(holds: boolean, problem: string): asserts holds {
  if (!holds) throw new RangeError(problem);
}

/** A broken invariant, after which the work must stop. */
export function checkState(holds: boolean, problem: string): asserts holds {
  if (!holds) throw new Error(problem);
}
