import { expect, onTestFinished, test, vi } from "vitest";
import { BackgroundClock } from "../../src/laptop/background-clock";
import { browserNetwork } from "../../src/laptop/connection/browser-network";
import { Failover } from "../../src/laptop/connection/failover";
import type { Receiver } from "../../src/laptop/connection/network";
import { ByteWriter } from "../../src/text";
import { LaptopFixture } from "./support/laptop-fixture";

const STEP_MILLIS = 50;
/** When TCP sends a SYN again, by the slowest of the common schedules. */
const SYNS_MILLIS = [0, 1_000, 3_000, 7_000, 15_000];

interface Handshake {
  receiver: Receiver;
  beginsAtMillis: number;
  firstSynAtMillis?: number;
  endsAtMillis?: number;
}

/**
 * A tab behind a balancer, in a model of Chromium: it holds each WebSocket back by its failures so far, and
 * makes one handshake at a time. The line loses every packet until `healsAtMillis`, and no probe gets through.
 */
class Scene {
  readonly #clock = new LaptopFixture();
  readonly #handshakes = new Set<Handshake>();
  #failures = 0;
  #isConnected = false;

  constructor(
    readonly healsAtMillis: number,
    readonly handshakeMillis: number,
    random: () => number,
  ) {
    const clock = this.#clock;
    const timeout = vi.spyOn(AbortSignal, "timeout").mockImplementation(() => AbortSignal.abort());
    const probes = vi.spyOn(globalThis, "fetch").mockRejectedValue(new Error("timed out"));
    onTestFinished(() => void [timeout.mockRestore(), probes.mockRestore()]);
    const network = browserNetwork((_, receiver) => {
      const delayMillis = (1_000 + 4_000 * random()) * 2 ** (Math.min(this.#failures, 16) - 16);
      const handshake = { receiver, beginsAtMillis: clock.nowMillis() + delayMillis };
      this.#handshakes.add(handshake);
      return {
        send() {},
        close: () => {
          if (this.#handshakes.delete(handshake)) this.#failures++;
        },
      };
    }, clock);
    const context = { user: "ana", clock: new BackgroundClock(clock), network, random };
    new Failover(context, ["http://desk.invalid"], "token", {
      onConnection: () => {
        this.#isConnected = true;
      },
      onWelcome() {},
      onMembers() {},
      onRejected() {},
      onDeferred() {},
    }).connect();
  }

  async millisFromHealToWelcome(): Promise<number> {
    const clock = this.#clock;
    while (!this.#isConnected && clock.nowMillis() < this.healsAtMillis + 60_000) {
      clock.pass(STEP_MILLIS);
      for (let turns = 0; turns < 5; turns++) await undefined;
      this.#shakeHands(clock.nowMillis());
    }
    return clock.nowMillis() - this.healsAtMillis;
  }

  #shakeHands(now: number): void {
    const begun = [...this.#handshakes].filter((it) => it.beginsAtMillis <= now);
    const first = begun.find((it) => it.firstSynAtMillis !== undefined) ?? begun[0];
    if (!first) return;
    first.firstSynAtMillis ??= now;
    if (now >= this.healsAtMillis && SYNS_MILLIS.includes(now - first.firstSynAtMillis))
      first.endsAtMillis ??= now + this.handshakeMillis;
    if (now < (first.endsAtMillis ?? Infinity)) return;
    this.#handshakes.delete(first);
    first.receiver.onPickedUp?.();
    const welcome = new ByteWriter().writeByte(1).writeVarint(1).writeString("a1");
    first.receiver.onMessage(welcome.writeString("ana").writeByte(1).writeVarint(0).toBytes());
  }
}

function seeded(seed: number): () => number {
  let state = seed * 7_654_321;
  return () => {
    state = (state * 48_271) % 2_147_483_647;
    return state / 2_147_483_647;
  };
}

test("a tab is back within five seconds of the end of a silent outage, however long that was", async () => {
  const waits: number[] = [];
  for (let seed = 1; seed <= 100; seed++)
    waits.push(await new Scene(seed * 3_050, 50, seeded(seed)).millisFromHealToWelcome());

  expect(Math.max(...waits)).toBeLessThan(5_000);
});

test.each([500, 1_500, 3_000, 7_000])(
  "a handshake that takes %i ms on a slow line is not given up again and again",
  async (handshakeMillis) => {
    const waitMillis = await new Scene(0, handshakeMillis, seeded(1)).millisFromHealToWelcome();

    expect(waitMillis).toBeLessThan(2.5 * handshakeMillis);
  },
);
