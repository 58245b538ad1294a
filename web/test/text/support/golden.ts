import { readFileSync } from "node:fs";
import { resolve } from "node:path";

/** The items of one of a Java module's golden files: one a line, in hex, with `#` for comments. */
export function golden(module: "text" | "sync", file: string): Uint8Array[] {
  const path = resolve(
    import.meta.dirname,
    "../../../..",
    module,
    "src/test/resources/golden",
    file,
  );
  return readFileSync(path, "utf8")
    .split("\n")
    .map((line) => line.replace(/#.*|\s/g, ""))
    .filter((line) => line !== "")
    .map(fromHex);
}

export function fromHex(hex: string): Uint8Array {
  return new Uint8Array(Buffer.from(hex.replaceAll(" ", ""), "hex"));
}

export function toHex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}
