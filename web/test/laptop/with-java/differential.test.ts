import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import fc from "fast-check";
import { describe, expect, onTestFinished, test } from "vitest";
import {
  type Author,
  ByteWriter,
  decodeBatch,
  decodeRows,
  type Edit,
  Formatting,
  htmlOf,
  MARK_FIELD,
  markFor,
  packBatch,
  Replica,
  SECTIONS,
  spellMark,
  writeVersion,
} from "../../../src/text";
import { LAUNCHER } from "../../browser/support/cluster";
import { beginBulkMerge } from "../../text/support/bulk";
import { fromHex, toHex } from "../../text/support/golden";
import {
  forged,
  formattingMoves,
  isMarking,
  type Marking,
  naiveSpans,
  restyleOf,
} from "../../text/support/random-formatting";
import {
  AUTHORS,
  Carets,
  codePointsIn,
  type Deed,
  lacking,
  type Move,
  moves,
  perform,
} from "../../text/support/random-writers";

/** `quillhouse twin`, which keeps a Java replica for each author. */
class JavaReplicas {
  readonly #process = spawn(LAUNCHER, ["twin"], { stdio: ["pipe", "pipe", "inherit"] });
  readonly #lines = createInterface(this.#process.stdout)[Symbol.asyncIterator]();

  async ask(
    { user, nonce }: Author,
    request: object,
  ): Promise<{ batch: string; texts: string[]; slug: string; html: string[] }> {
    this.#process.stdin.write(`${JSON.stringify({ user, nonce, ...request })}\n`);
    const line = await this.#lines.next();
    if (line.done) throw new Error("The Java replicas stopped");
    return JSON.parse(line.value);
  }

  stop(): void {
    this.#process.stdin.end();
  }
}

/** Each writer has a replica in both languages, and each replica hears only from the other language: from some in bulk. */
class TwinDesk {
  readonly replicas = AUTHORS.map(() => new Replica());
  readonly #carets = new Carets();
  #seconds = 1_800_000_000;

  constructor(readonly java: JavaReplicas) {}

  async play(move: Move | Marking): Promise<void> {
    if (isMarking(move)) return this.#mark(move);
    if (move.does === "wait") {
      this.#seconds += move.seconds;
      return;
    }
    const [replica, author] = [this.replicas[move.who] as Replica, AUTHORS[move.who] as Author];
    if (move.does === "receive") {
      await this.receive(move.who, move.from, move.maxWeight);
    } else if (move.does === "set") {
      const edit = replica.setField(author, "slug", move.text, this.#seconds);
      await this.#same(move.who, { does: "set", text: move.text }, [edit]);
    } else {
      for (const deed of this.#carets.deeds(move, () => codePointsIn(replica, move.section))) {
        if ("from" in deed && deed.to % 3 === 0) {
          await this.#replace(move.who, deed, "né😀");
          continue;
        }
        const edits = perform(replica, author, deed, this.#seconds);
        await this.#same(move.who, { does: "text" in deed ? "insert" : "delete", ...deed }, edits);
      }
    }
  }

  async receive(to: number, from: number, maxWeight: number): Promise<void> {
    const replica = this.replicas[to] as Replica;
    const edits = lacking(replica, this.replicas[from] as Replica, maxWeight);
    const have = toHex(writeVersion(new ByteWriter(), replica.history.version()).toBytes());
    const given = await this.#same(from, { does: "give", bytes: have, maxWeight }, edits);
    // A bulk merge would keep back the first part of a transaction, which Java's twin is given at once.
    const isWhole = decodeRows(packBatch(given), Infinity).hasWholeTransactions;
    if (isWhole && (to + from) % 2 === 0) beginBulkMerge(replica, [given])();
    else for (const edit of given) expect(replica.apply(edit).kind).toBe("applied");
    await this.#same(to, { does: "take", bytes: toHex(packBatch(edits)) }, []);
  }

  async #mark(move: Marking): Promise<void> {
    const [replica, author] = [this.replicas[move.who] as Replica, AUTHORS[move.who] as Author];
    const change = restyleOf(move, replica);
    if (!change) return;
    const inUnits = {
      ...change,
      from: unitsIn(replica, change.from),
      to: unitsIn(replica, change.to),
    };
    const spelled =
      move.does === "forge" ? forged(move, AUTHORS) : spellMark(markFor(replica, inUnits));
    const text = move.does === "forge" ? spelled : change.value;
    const edit = replica.setField(author, MARK_FIELD, spelled, this.#seconds);
    await this.#same(move.who, { does: move.does, ...change, text }, [edit]);
  }

  /** A paste over a selection, as one transaction. */
  async #replace(
    who: number,
    selection: Extract<Deed, { from: number }>,
    text: string,
  ): Promise<void> {
    const [replica, author] = [this.replicas[who] as Replica, AUTHORS[who] as Author];
    const { section, from } = selection;
    const before = replica.history.version();
    replica.transact(author, this.#seconds, () => {
      perform(replica, author, selection, this.#seconds);
      perform(replica, author, { section, at: from, text }, this.#seconds);
    });
    const edits = replica.history.lacking((each) => before.get(each) ?? 0, Infinity);
    await this.#same(who, { does: "replace", ...selection, text }, edits);
  }

  /** Has Java do the same, which must give the same edits, stamps and all, and the same story. */
  async #same(who: number, request: object, edits: Edit[]): Promise<Edit[]> {
    const replica = this.replicas[who] as Replica;
    const reply = await this.java.ask(AUTHORS[who] as Author, {
      ...request,
      seconds: this.#seconds,
    });
    const javaEdits = decodeBatch(fromHex(reply.batch), Infinity);
    expect(javaEdits).toEqual(edits);
    // Deflate's output differs between libraries, but rows do not.
    if (reply.batch.startsWith("01")) expect(reply.batch).toBe(toHex(packBatch(edits)));
    expect([reply.texts, reply.slug]).toEqual([
      SECTIONS.map((section) => replica.textOf(section)),
      replica.history.field("slug")?.value ?? "",
    ]);
    const body = { text: replica.text(), spans: Formatting.of(replica).spansOf(replica.text()) };
    const [from, to] = [1, 2].map((thirds) =>
      unitsIn(replica, (thirds * codePointsIn(replica, "body")) / 3),
    );
    expect(reply.html).toEqual([htmlOf(body), htmlOf(body, from, to)]);
    return javaEdits;
  }
}

function unitsIn(replica: Replica, codePoints: number): number {
  return [...replica.text()].slice(0, codePoints).join("").length;
}

/** All the cases make thousands of round trips to Java, so several tests share them. */
const PARTS = [1, 2, 3, 4, 5];
const CASES_IN_A_PART = Math.ceil(Number(process.env.RUNS ?? 150) / PARTS.length);

describe.each<[string, typeof formattingMoves]>([
  ["edits, and get the same story", moves],
  ["marks, and get the same HTML", formattingMoves],
])("Java and TypeScript make the same %s from each other's", (_, scripts) => {
  test.each(PARTS)("part %i", async (part) => {
    const java = new JavaReplicas();
    onTestFinished(() => java.stop());

    await fc.assert(
      fc.asyncProperty(scripts, async (script) => {
        await java.ask(AUTHORS[0] as Author, { does: "forget" });
        const desk = new TwinDesk(java);

        for (const move of script) await desk.play(move);
        for (const from of AUTHORS.keys()) await desk.receive(0, from, 1 << 20);
        for (const to of AUTHORS.keys()) await desk.receive(to, 0, 1 << 20);

        for (const section of SECTIONS) {
          expect(new Set(desk.replicas.map((replica) => replica.textOf(section))).size).toBe(1);
        }
        const spans = naiveSpans(desk.replicas[0] as Replica);
        for (const replica of desk.replicas)
          expect(Formatting.of(replica).spansOf(replica.text())).toEqual(spans);
      }),
      { numRuns: CASES_IN_A_PART, path: String((part - 1) * CASES_IN_A_PART) },
    );
  });
});
