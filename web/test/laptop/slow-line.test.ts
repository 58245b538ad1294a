import { expect, test } from "vitest";
import { ByteReader, ByteWriter, decodeBatch, type Edit, transactionEnd } from "../../src/text";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const [HELLO, PING, OPEN, STANDALONE_OFFER] = [1, 2, 3, 7];
const [PONG, LIVE, SAVED, REOPEN, RECEIPT] = [3, 6, 8, 10, 16];
const PASTE_LENGTH = 150_000;

/** Every node is healthy, and answers a request as soon as that has come up the tab's slow line. */
class SlowLine {
  readonly fixture = new LaptopFixture();
  readonly nodes = new Map<unknown, ScriptedNode>();
  bytesPerMilli = 1_000;
  /** How long a catch-up fills the line, and whether it comes in parts meanwhile. */
  catchUpMillis = 0;
  hasParts = false;
  sentBytes = 0;
  opens = 0;

  async open() {
    const { story } = await (await this.fixture.tab(new Machine(undefined, "a1"))).open("budget");
    await this.pass(3_000);
    return story;
  }

  async pass(millis: number): Promise<void> {
    for (let passed = 0; passed < millis; passed++) {
      // Storage works outside the fixture's clock.
      if (passed % 100 === 0) await new Promise(setImmediate);
      this.fixture.pass(1);
      for (const call of this.fixture.openCalls) {
        if (!this.nodes.has(call)) this.nodes.set(call, new ScriptedNode(this, call));
        if (!call.isClosed) this.nodes.get(call)?.tick();
      }
    }
  }

  get first(): ScriptedNode {
    return [...this.nodes.values()][0] as ScriptedNode;
  }
}

class ScriptedNode {
  silentUntilMillis = 0;
  readonly #opened: number[] = [];
  #next = 0;
  #lackingBytes = -1;
  #pasteEnd = 0;

  constructor(
    readonly line: SlowLine,
    readonly call: LaptopFixture["last"],
  ) {}

  tick(): void {
    const { line, call } = this;
    const now = line.fixture.nowMillis();
    if (now < this.silentUntilMillis) {
      if (line.hasParts && now % 250 === 0) call.laptop.onPartOfMessage?.();
      return;
    }
    for (const id of this.#opened.splice(0)) call.say(LIVE, id, 0);
    if (now % 400 === 0 && call.isWelcomed) call.say(PONG, 0);
    const request = call.heard[this.#next];
    if (!request) return;
    if (this.#lackingBytes < 0) {
      this.#lackingBytes = request.length;
      line.sentBytes += request.length;
    }
    this.#lackingBytes -= line.bytesPerMilli;
    if (this.#lackingBytes >= 0) return;
    this.#next++;
    this.#answer(new ByteReader(request));
  }

  #answer(request: ByteReader): void {
    const { line, call } = this;
    const [kind, id] = [request.readByte(), request.readVarint()];
    const out = new ByteWriter();
    if (kind === HELLO) {
      call.welcome();
    } else if (kind === PING) {
      call.laptop.onMessage(out.writeByte(PONG).writeVarint(id).toBytes());
    } else if (kind === OPEN) {
      line.opens++;
      this.#opened.push(id);
      this.silentUntilMillis = line.fixture.nowMillis() + line.catchUpMillis;
    } else if (kind === STANDALONE_OFFER) {
      const edits = decodeBatch(request.readBytes(), 1 << 20);
      const { author, end } = edits.at(-1) as Edit;
      this.#pasteEnd = Math.max(this.#pasteEnd, transactionEnd(edits[0] as Edit));
      if (end < this.#pasteEnd)
        out.writeByte(RECEIPT).writeByte(id).writeLong(author.nonce).writeVarint(end).writeByte(0);
      else out.writeByte(SAVED).writeByte(id).writeByte(1).writeLong(author.nonce).writeVarint(end);
      call.laptop.onMessage(out.toBytes());
    }
  }
}

function letters(length: number): string {
  let state = 1;
  return Array.from({ length }, () => {
    state = (state * 48_271) % 2_147_483_647;
    return String.fromCharCode(97 + (state % 25));
  }).join("");
}

test("a tab stays with its node while a reply comes in parts for ten seconds", async () => {
  const line = new SlowLine();
  const story = await line.open();
  Object.assign(line, { catchUpMillis: 10_000, hasParts: true });

  line.first.call.say(REOPEN, 1);
  await line.pass(10_500);

  expect([story.live, line.opens]).toEqual([true, 2]);
});

test("a catch-up of which nothing is heard for four seconds ends", async () => {
  const line = new SlowLine();
  const story = await line.open();
  line.catchUpMillis = 4_000;

  line.first.call.say(REOPEN, 1);
  await line.pass(25_000);

  expect(story.live).toBe(true);
});

// The line is fast, but is cut as each catch-up begins, and the connection that it cut stays dead.
test.each([10_000, 20_000, 30_000, 45_000])(
  "%i ms of cuts during catch-ups do not delay the one after the heal",
  async (troubleMillis) => {
    const line = new SlowLine();
    const story = await line.open();
    line.catchUpMillis = Infinity;
    line.first.call.say(REOPEN, 1);
    await line.pass(troubleMillis);
    expect(story.live).toBe(false);

    line.catchUpMillis = 0;
    await line.pass(4_500);

    expect(story.live).toBe(true);
  },
);

test.each([
  { bytesPerMilli: 16, mostMoves: 0 },
  { bytesPerMilli: 12, mostMoves: 2 },
  { bytesPerMilli: 4, mostMoves: 4 },
])(
  "a paste is not sent over and over at $bytesPerMilli kB a second",
  async ({ bytesPerMilli, mostMoves }) => {
    const line = new SlowLine();
    const story = await line.open();
    line.bytesPerMilli = bytesPerMilli;

    story.insert(0, letters(PASTE_LENGTH));
    for (let seconds = 0; seconds < 120 && story.unsaved > 0; seconds++) await line.pass(1_000);

    await expect.poll(() => story.unsaved).toBe(0);
    expect(line.opens).toBeLessThanOrEqual(1 + mostMoves);
    expect(line.sentBytes).toBeLessThan(PASTE_LENGTH);
  },
);

test("after a slow paste a dead node is left as soon as ever", async () => {
  const line = new SlowLine();
  const story = await line.open();
  line.bytesPerMilli = 16;
  story.insert(0, letters(PASTE_LENGTH));
  await line.pass(15_000);
  expect(line.opens).toBe(1);

  line.first.silentUntilMillis = Infinity;
  await line.pass(2_900);

  expect(line.opens).toBeGreaterThan(1);
});

test("an upload returns to the node that has its parts, although the standby broke too", async () => {
  const line = new SlowLine();
  const story = await line.open();
  line.bytesPerMilli = 100;
  story.insert(0, letters(PASTE_LENGTH));
  await line.pass(500);

  for (const call of line.fixture.openCalls) call.hangUp();
  await line.pass(4_000);

  await expect.poll(() => story.unsaved).toBe(0);
  const elsewhere = [...line.nodes.values()].filter(({ call }) => call.node !== "a1");
  expect(Math.max(...elsewhere.map(({ call }) => call.count(STANDALONE_OFFER)))).toBeLessThan(2);
});
