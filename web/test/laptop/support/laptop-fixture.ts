import type { Clock, LaptopOptions } from "../../../src/laptop";
import type { Receiver } from "../../../src/laptop/connection/network";
import { ByteWriter } from "../../../src/text";
import type { Machine, Tab } from "./machine";

/**
 * A fake clock, and fake nodes whose replies the test scripts. A node's first letter is its rack.
 */
export class LaptopFixture implements Clock {
  readonly #calls: Call[] = [];
  readonly #tasks = new Set<{ atMillis: number; run(): void }>();
  #nowMillis = 0;

  get dialled(): string[] {
    return this.#calls.map(({ node }) => node);
  }

  get openCalls(): Call[] {
    return this.#calls.filter(({ isClosed }) => !isClosed);
  }

  get last(): Call {
    return this.#calls.at(-1) as Call;
  }

  tab(machine: Machine, options?: Partial<LaptopOptions>): Promise<Tab> {
    return machine.tab(undefined, {
      ...options,
      clock: this,
      network: (url, receiver) => {
        const call = new Call(url, receiver);
        this.#calls.push(call);
        return {
          send: (message) => void call.heard.push(message),
          close() {
            call.isClosed = true;
          },
        };
      },
    });
  }

  pass(millis: number): void {
    for (const until = this.#nowMillis + millis; this.#nowMillis < until; this.#nowMillis++) {
      for (const task of this.#tasks) {
        if (task.atMillis <= this.#nowMillis && this.#tasks.delete(task)) task.run();
      }
    }
  }

  /** Time goes by while the tab stands still. */
  freeze(millis: number): void {
    this.#nowMillis += millis;
  }

  /** Lets time pass while every node but the first answers at once, so that the tab could move. */
  passWithHealthyOthers(millis: number, rack = ""): void {
    for (let passed = 0; passed < millis; passed++) {
      this.pass(1);
      for (const call of this.#calls.slice(1).filter(({ isClosed }) => !isClosed)) {
        if (!call.node.startsWith(rack)) continue;
        if (call.isWelcomed) call.answerPing();
        else call.welcome();
      }
    }
  }

  nowMillis = () => this.#nowMillis;
  epochMillis = () => this.#nowMillis;

  schedule(delayMillis: number, run: () => void): () => void {
    const task = { atMillis: this.#nowMillis + delayMillis, run };
    this.#tasks.add(task);
    return () => this.#tasks.delete(task);
  }
}

/** One dial, as its node sees it. */
class Call {
  readonly heard: Uint8Array[] = [];
  isWelcomed = false;
  isClosed = false;

  constructor(
    readonly node: string,
    readonly laptop: Receiver,
  ) {}

  /** For a reply whose every field is under 128. */
  say(...bytes: number[]): void {
    this.laptop.onMessage(Uint8Array.from(bytes));
  }

  /** How many requests of this kind have come. */
  count(kind: number): number {
    return this.heard.filter(([first]) => first === kind).length;
  }

  answerPing(): void {
    const [ping, pong] = [2, 3];
    this.say(pong, this.count(ping));
  }

  welcome(members = ["a1", "b1", "c1"], issuer?: string): void {
    this.isWelcomed = true;
    const head = new ByteWriter().writeByte(1).writeVarint(1).writeString(this.node);
    this.#sayWithMembers(head.writeString("ana").writeByte(1), members, issuer);
  }

  members(...names: string[]): void {
    this.#sayWithMembers(new ByteWriter().writeByte(14), names);
  }

  hangUp(): void {
    this.laptop.onClosed();
  }

  #sayWithMembers(out: ByteWriter, names: string[], issuer?: string): void {
    out.writeVarint(names.length);
    for (const name of names) out.writeString(name).writeString(name.charAt(0)).writeString(name);
    if (issuer) out.writeLong(issuer).writeLong(issuer);
    this.laptop.onMessage(out.toBytes());
  }
}
