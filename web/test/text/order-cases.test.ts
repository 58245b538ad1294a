import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { expect, test } from "vitest";
import { Author, Replica } from "../../src/text";
import { lacking, perform } from "./support/random-writers";

const CASES = resolve(import.meta.dirname, "../../../text/src/test/resources/order-cases.jsonl");

type Step =
  | ["insert", number, number, string]
  | ["delete", number, number, number]
  | ["receive", number, number];

test("the order is that of an independent implementation", () => {
  for (const line of readFileSync(CASES, "utf8").trim().split("\n")) {
    const { authors, steps, text }: { authors: number; steps: Step[]; text: string } =
      JSON.parse(line);
    const replicas = Array.from({ length: authors }, () => new Replica());
    const receive = (to: Replica, from: Replica) => lacking(to, from).map((edit) => to.apply(edit));

    for (const [does, who, at, what] of steps) {
      const replica = replicas[who] as Replica;
      const author = Author.of("writer", who.toString(16).padStart(16, "0"));
      if (does === "receive") receive(replica, replicas[at] as Replica);
      else if (does === "insert") perform(replica, author, { section: "body", at, text: what }, 0);
      else perform(replica, author, { section: "body", from: at, to: at + what }, 0);
    }

    for (const to of replicas) {
      for (const from of replicas) receive(to, from);
      expect(to.text(), line).toBe(text);
    }
  }
});
