import { test } from "vitest";

/**
 * A test that shows a bug which is still open, and is listed among the known issues. The
 * body states the right behaviour. It counts as passed only if it fails for the reason given, so
 * the suite fails once the bug is gone or the scene has broken.
 */
export function knownBug(name: string, reason: RegExp, body: () => unknown, timeout?: number) {
  test(`known bug: ${name}`, () => requireFailure(reason, body), timeout);
}

export async function requireFailure(reason: RegExp, body: () => unknown): Promise<void> {
  try {
    await body();
  } catch (failure) {
    if (reason.test(String(failure))) return;
    throw new Error(`This test should have failed with ${reason}`, { cause: failure });
  }
  throw new Error("This known bug no longer shows. Make it a test, and unlist it.");
}
