import { expect, onTestFinished, test, vi } from "vitest";
import { BackgroundClock } from "../../src/laptop/background-clock";
import { browserNetwork } from "../../src/laptop/connection/browser-network";
import { Failover } from "../../src/laptop/connection/failover";
import type { Network } from "../../src/laptop/connection/network";
import { ByteWriter } from "../../src/text";
import { knownBug } from "../known-bug";
import { LaptopFixture } from "./support/laptop-fixture";

const STEP_MILLIS = 50;
/** When TCP sends a SYN again, by the slowest of the common schedules. */
const SYNS_MILLIS = [0, 1_000, 3_000, 7_000, 15_000, 31_000, 63_000];
const CONNECT_TIMEOUT_MILLIS = 90_000;
const MOST_HALF_OPEN = 6;

interface Attempt {
  readonly isSocket: boolean;
  /** Undefined once the page has given it up. */
  succeed: (() => void) | undefined;
  firstSynAtMillis?: number;
  endsAtMillis?: number;
}

/**
 * Tabs behind a balancer, in a model of Firefox: a WebSocket that is given up keeps its half-open socket, and
 * six of those hold up the next. The line loses every packet until `healsAtMillis`.
 */
async function millisFromHealToWelcome(tabs: number, healsAtMillis: number, answerMillis = 50) {
  const clock = new LaptopFixture();
  const attempts = new Set<Attempt>();
  const begin = (isSocket: boolean, succeed: () => void) => {
    const attempt: Attempt = { isSocket, succeed };
    attempts.add(attempt);
    return () => {
      attempt.succeed = undefined;
      if (!isSocket || attempt.firstSynAtMillis === undefined) attempts.delete(attempt);
    };
  };
  vi.stubGlobal("navigator", { userAgent: "Gecko/20100101 Firefox/140.0" });
  vi.stubGlobal("fetch", (_: URL, { signal }: { signal: AbortSignal }) => {
    return new Promise((resolve, reject) => {
      signal.addEventListener(
        "abort",
        begin(false, () => resolve({ status: 0 })),
      );
      signal.addEventListener("abort", reject);
    });
  });
  const timeout = vi.spyOn(AbortSignal, "timeout").mockImplementation((millis) => {
    const controller = new AbortController();
    clock.schedule(millis, () => controller.abort());
    return controller.signal;
  });
  onTestFinished(() => void [timeout.mockRestore(), vi.unstubAllGlobals()]);
  const welcome = new ByteWriter().writeByte(1).writeVarint(1).writeString("a1").writeString("ana");
  const welcomeBytes = welcome.writeByte(1).writeVarint(0).toBytes();
  const sockets: Network = (_, receiver) => ({
    send() {},
    close: begin(true, () => [receiver.onPickedUp?.(), receiver.onMessage(welcomeBytes)]),
  });
  const connected = new Set<number>();
  for (let tab = 0; tab < tabs; tab++) {
    const network = browserNetwork(sockets, clock);
    const context = {
      user: "ana",
      clock: new BackgroundClock(clock),
      network,
      random: () => tab / tabs,
    };
    new Failover(context, ["http://desk.invalid"], "token", {
      onConnection: () => void connected.add(tab),
      onWelcome() {},
      onMembers() {},
      onRejected() {},
      onDeferred() {},
    }).connect();
  }

  while (connected.size < tabs && clock.nowMillis() < healsAtMillis + 60_000) {
    clock.pass(STEP_MILLIS);
    for (let turns = 0; turns < 8; turns++) await undefined;
    const now = clock.nowMillis();
    for (const attempt of [...attempts]) {
      const halfOpen = [...attempts].filter(
        (it) => it.isSocket && it.firstSynAtMillis !== undefined && it.endsAtMillis === undefined,
      );
      if (!attempt.isSocket || halfOpen.length < MOST_HALF_OPEN) attempt.firstSynAtMillis ??= now;
      const age = now - (attempt.firstSynAtMillis ?? Infinity);
      if (now >= healsAtMillis && SYNS_MILLIS.includes(age))
        attempt.endsAtMillis ??= now + answerMillis;
      if (age >= CONNECT_TIMEOUT_MILLIS) attempts.delete(attempt);
      else if (now >= (attempt.endsAtMillis ?? Infinity) && attempts.delete(attempt))
        attempt.succeed?.();
    }
  }
  return clock.nowMillis() - healsAtMillis;
}

async function longestWaitOf(tabs: number): Promise<number> {
  const waits: number[] = [];
  for (let outage = 1; outage <= 40; outage++)
    waits.push(await millisFromHealToWelcome(tabs, outage * 3_050));
  return Math.max(...waits);
}

test.each([1, 3, 5])(
  "%i tabs of Firefox are back within five seconds of any silent outage",
  async (tabs) => {
    expect(await longestWaitOf(tabs)).toBeLessThan(5_000);
  },
);

knownBug("so are six", /to be less than 5000/, async () => {
  expect(await longestWaitOf(6)).toBeLessThan(5_000);
});

test.each([500, 1_500, 3_000, 7_000])(
  "Firefox connects after an outage on a line where each answer takes %i ms",
  async (answerMillis) => {
    expect(await millisFromHealToWelcome(1, 20_000, answerMillis)).toBeLessThan(
      5_000 + 5 * answerMillis,
    );
  },
);
