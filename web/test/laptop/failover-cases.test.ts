import { readFileSync } from "node:fs";
import { crc32 } from "node:zlib";
import { expect, test } from "vitest";
import { FailoverScene } from "./support/failover-scene";

const recorded = (file: string) =>
  readFileSync(new URL(`../../../sync/src/test/resources/golden/${file}`, import.meta.url), "utf8");

const written = Array.from(
  recorded("failover-cases.txt").matchAll(/^# (.*)\n(start .*)\n((?: {2}.*\n)+)/gm),
  ([, name, script = "", lines = ""]) => ({ name, script, lines: lines.trim().split("\n  ") }),
);

test.each(written)("a tab does what a Java laptop does: $name", ({ script, lines }) => {
  expect(new FailoverScene(script).lines).toEqual(lines);
});

test("a tab does what a Java laptop does in each random case", () => {
  const cases = [...recorded("failover-random-cases.txt").matchAll(/^(\d+) (.*)$/gm)];

  const differing = cases.filter(
    ([, sum, script = ""]) => crc32(new FailoverScene(script).lines.join("\n")) !== Number(sum),
  );

  expect(cases).not.toHaveLength(0);
  expect(differing.map(([line]) => line)).toEqual([]);
});
