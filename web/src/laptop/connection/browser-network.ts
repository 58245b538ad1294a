/**
 * What a browser adds to dialling, so that `Failover` can dial as it does in Java.
 *
 * - Chromium delays a new WebSocket after failed ones: by 1 ms after four, doubling up to 5 s after sixteen.
 * - Firefox keeps the sockets of handshakes that were given up, and dials no more after six.
 * - Both browsers make one handshake at a time with an address, so one that hangs holds up the next.
 */
import type { Clock } from "../clock";
import { sparingSockets } from "./firefox-sockets";
import type { Connection, Network, Receiver } from "./network";

/** After this many dials in a row with no answer, a node is asked first whether it is there. */
const FREE_DIALS = 4;
/** A probe can be queued behind earlier ones that were lost, so after this long we dial anyway. */
const PROBE_TIMEOUT_MILLIS = 333;
/** Chromium's delay is longest at this many failures for each success that it remembers. */
const THROTTLED_FROM = 16;
const THROTTLE_MEMORY_MILLIS = 240_000;
const THROTTLE_MILLIS = 5_000;
/** A handshake is given twice as long as the last took, and this long if none is known. */
const FIRST_PATIENCE_MILLIS = 2_000;
const LEAST_PATIENCE_MILLIS = 500;
const MOST_PATIENCE_MILLIS = 8_000;
/** The patience doubles so often, for a line that has become slow, and then starts over, for one that is back. */
const DOUBLINGS = 5;

const TOO_MANY_COOKIES =
  "this browser sends the desk more cookies than it can take, which other sites of this domain have set; delete those";

/** A dial that waits for a handshake with its address. */
interface Dial {
  readonly receiver: Receiver;
  readonly early: Uint8Array<ArrayBuffer>[];
  connection?: Connection;
}

/** All the dials to one address share these handshakes, and the first that ends goes to the newest dial. */
interface Address {
  readonly dials: Set<Dial>;
  readonly handshakes: Set<Connection>;
  tries: number;
  triedAtMillis: number;
  /** How long Chromium may have delayed the newest. */
  heldBackMillis: number;
}

export function browserNetwork(sockets: Network, clock: Clock): Network {
  const addresses = new Map<string, Address>();
  const outcomes = new RecentOutcomes(clock);
  // Chromium keeps the sockets of probes instead, so no one way suits both.
  const isFirefox = globalThis.navigator?.userAgent.includes("Firefox/");
  const network = probingFirst(
    isFirefox ? sparingSockets(sockets, probe, DOUBLINGS) : outcomes.counting(sockets),
  );
  let patienceMillis = FIRST_PATIENCE_MILLIS;

  function tryAgainIfDue(url: string, address: Address): void {
    const { handshakes, dials } = address;
    const doubled = patienceMillis * 2 ** ((address.tries - 1) % DOUBLINGS);
    const startMillis = clock.nowMillis();
    const waitedMillis = handshakes.size > 0 ? startMillis - address.triedAtMillis : Infinity;
    if (waitedMillis < address.heldBackMillis) return;
    hangUp(address, 1);
    if (waitedMillis < Math.min(doubled, MOST_PATIENCE_MILLIS)) return;
    // While Chromium holds the new one back, the one before it keeps trying.
    address.heldBackMillis = outcomes.longestDelayMillis;
    if (address.heldBackMillis < LEAST_PATIENCE_MILLIS) hangUp(address, 0);
    address.tries++;
    address.triedAtMillis = startMillis;
    let owner: Dial | undefined;
    const handshake = network(url, {
      onPickedUp() {
        patienceMillis = Math.max(LEAST_PATIENCE_MILLIS, 2 * (clock.nowMillis() - startMillis));
        handshakes.delete(handshake);
        hangUp(address, 0);
        address.tries = 0;
        owner = [...dials].at(-1) as Dial;
        dials.delete(owner);
        owner.connection = handshake;
        for (const message of owner.early.splice(0)) handshake.send(message);
        owner.receiver.onPickedUp?.();
        if (dials.size > 0) tryAgainIfDue(url, address);
      },
      onPartOfMessage: () => owner?.receiver.onPartOfMessage?.(),
      onMessage: (message) => owner?.receiver.onMessage(message),
      onClosed(reason) {
        if (owner) return owner.receiver.onClosed();
        handshakes.delete(handshake);
        if (handshakes.size > 0) return;
        address.tries = 0;
        // A receiver may hang up on the others, or dial again.
        for (const dial of [...dials]) if (dials.delete(dial)) dial.receiver.onClosed(reason);
      },
    });
    handshakes.add(handshake);
  }

  return (url, receiver) => {
    const address = addresses.get(url) ?? newAddress();
    const dial: Dial = { receiver, early: [] };
    addresses.set(url, address);
    address.dials.add(dial);
    tryAgainIfDue(url, address);
    return {
      send: (message) =>
        dial.connection ? dial.connection.send(message) : dial.early.push(message),
      close() {
        dial.connection?.close();
        if (address.dials.delete(dial) && address.dials.size === 0) hangUp(address, 0);
      },
    };
  };
}

function newAddress(): Address {
  return { dials: new Set(), handshakes: new Set(), tries: 0, triedAtMillis: 0, heldBackMillis: 0 };
}

/** Ends all of its handshakes but the newest `spared`. */
function hangUp({ handshakes }: Address, spared: number): void {
  for (const handshake of handshakes) {
    if (handshakes.size <= spared) return;
    handshakes.delete(handshake);
    handshake.close();
  }
}

/** Counts this page's WebSockets as Chromium does. */
class RecentOutcomes {
  readonly #clock: Clock;
  #sockets: { atMillis: number; hasOpened: boolean }[] = [];

  constructor(clock: Clock) {
    this.#clock = clock;
  }

  get longestDelayMillis(): number {
    const sinceMillis = this.#clock.nowMillis() - THROTTLE_MEMORY_MILLIS;
    this.#sockets = this.#sockets.filter(({ atMillis }) => atMillis > sinceMillis);
    const successes = this.#sockets.filter(({ hasOpened }) => hasOpened).length;
    const failures = (this.#sockets.length - successes) / (successes + 1);
    return THROTTLE_MILLIS * 2 ** Math.min(0, failures - THROTTLED_FROM);
  }

  counting(sockets: Network): Network {
    return (url, receiver) => {
      const socket = { atMillis: this.#clock.nowMillis(), hasOpened: false };
      this.#sockets.push(socket);
      return sockets(url, {
        ...receiver,
        onPickedUp() {
          socket.hasOpened = true;
          receiver.onPickedUp?.();
        },
      });
    };
  }
}

/** A failed `fetch` costs no delay, so after a few failures each handshake first fetches the node's `/ready`. */
function probingFirst(sockets: Network): Network {
  let unanswered = 0;
  return (url, receiver) => {
    const onMessage = (message: Uint8Array) => {
      unanswered = 0;
      receiver.onMessage(message);
    };
    const dial = () => sockets(url, { ...receiver, onMessage });
    if (unanswered++ < FREE_DIALS) return dial();

    let connection: Connection | undefined;
    let isClosed = false;
    void statusAt(url).then((status) => {
      if (isClosed) return;
      // A balancer may give 400 for headers that are too long.
      if (status === 400 || status === 431) receiver.onClosed(TOO_MANY_COOKIES);
      else if (status >= 500) receiver.onClosed();
      else connection = dial();
    });
    return {
      // Nothing is sent before the node has picked up.
      send: (message) => connection?.send(message),
      close() {
        isClosed = true;
        connection?.close();
      },
    };
  };
}

function probe(url: string, signal: AbortSignal): Promise<Response> {
  return fetch(new URL("/ready", url), { mode: "no-cors", cache: "no-store", signal });
}

/** It is 0 if unknown, as another origin's always is, and 503 if nothing can be reached there. */
async function statusAt(url: string): Promise<number> {
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MILLIS);
  try {
    return (await probe(url, signal)).status;
  } catch {
    return signal.aborted ? 0 : 503;
  }
}
