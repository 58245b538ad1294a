import { expect, test } from "vitest";
import { requireFailure } from "./known-bug";

test("a known bug passes only while it fails for its reason", async () => {
  const failing = (message: string) => () => Promise.reject(new Error(message));
  await requireFailure(/old text/, failing("it showed old text"));
  await expect(requireFailure(/old text/, failing("no port"))).rejects.toThrow("should have");
  await expect(requireFailure(/old text/, () => {})).rejects.toThrow("no longer shows");
});
