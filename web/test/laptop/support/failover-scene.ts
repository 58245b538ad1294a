import type { Clock } from "../../../src/laptop";
import { BackgroundClock } from "../../../src/laptop/background-clock";
import { Failover } from "../../../src/laptop/connection/failover";
import type { Connection, Receiver } from "../../../src/laptop/connection/network";
import type { NodeConnection, Stream } from "../../../src/laptop/connection/node-connection";
import { Protocol } from "../../../src/laptop/protocol/protocol";
import { ReplyTag, type SubscriptionReply } from "../../../src/laptop/protocol/reply";
import { RequestTag } from "../../../src/laptop/protocol/request";
import { Author, ByteReader, ByteWriter } from "../../../src/text";
import { insertEdit } from "../../../src/text/edit/edit";

const NODES = ["a1", "a2", "b1", "b2", "c1", "c2"];
const KEYS = [insertEdit(Author.of("ana", "0".repeat(16)), 0, undefined, undefined, "right", "x")];
const ANSWER_MILLIS = 2;
const PASTE_BYTES = 4_000;
const MODULUS = 2 ** 31 - 1;

interface Task {
  atMillis: number;
  run(): void;
}

const reply = (tag: number, id: number) => new ByteWriter().writeByte(tag).writeVarint(id);

/**
 * Plays a script of `failover-cases.txt` to a `Failover` with one story, and writes down what it does.
 * It is the twin of Java's `FailoverScene`.
 */
export class FailoverScene implements Clock {
  readonly lines: string[] = [];
  readonly conditions = new Map<string, string>();
  readonly isBehindBalancer: boolean;
  hasKeys = false;
  hasPaste = false;

  readonly #timers = new Set<Task>();
  readonly #answers = new Set<Task>();
  readonly #calls: Call[] = [];
  readonly #failover: Failover;
  #shownState = "STOPPED";
  #story: Story | undefined;
  #nowMillis = 0;

  constructor(script: string) {
    const [start = "", ...commands] = script.split("; ");
    const [, first = "", seed] = start.split(" ");
    this.isBehindBalancer = first === "balancer";
    let [drawn, balanced] = [(Number(seed) * 7_654_321) % MODULUS, 0];
    const context = {
      user: "ana",
      clock: new BackgroundClock(this),
      random() {
        drawn = (drawn * 48_271) % MODULUS;
        return drawn / MODULUS;
      },
      network: (url: string, laptop: Receiver) => {
        const node = url === "balancer" ? (NODES[balanced++ % NODES.length] as string) : url;
        this.note(`dial ${url}${url === node ? "" : `, which picks ${node}`}`);
        const call = new Call(this, node, laptop);
        this.#calls.push(call);
        return call;
      },
    };
    this.#failover = new Failover(context, [first], "token", {
      onConnection: (connection) => {
        this.#story?.end();
        this.#story = connection && new Story(this, connection);
      },
      onWelcome() {},
      onMembers() {},
      onRejected() {},
      onDeferred() {},
    });
    this.#failover.connect();
    this.#showState();
    for (const command of commands) this.#play(command);
  }

  nowMillis = () => this.#nowMillis;
  epochMillis = () => this.#nowMillis;

  schedule(delayMillis: number, run: () => void): () => void {
    const task = { atMillis: this.#nowMillis + delayMillis, run };
    this.#timers.add(task);
    return () => this.#timers.delete(task);
  }

  answerAfter(millis: number, run: () => void): void {
    this.#answers.add({ atMillis: this.#nowMillis + millis, run });
  }

  note(event: string): void {
    this.lines.push(`${this.#nowMillis} ${event}`);
  }

  #play(command: string): void {
    const [verb = "", argument = ""] = command.split(" ");
    const tellStory = (message: ByteWriter) => {
      for (const call of this.#calls) if (call.isReading) call.say(message);
    };
    if (verb !== "pass") this.note(`> ${command}`);
    switch (verb) {
      case "pass":
        this.#pass(Number(argument));
        break;
      case "freeze":
        this.#nowMillis += Number(argument);
        break;
      case "type":
      case "paste":
        this.hasKeys = true;
        this.hasPaste ||= verb === "paste";
        this.#story?.offer();
        break;
      case "reset":
        for (const call of this.#calls) call.end();
        break;
      case "part":
        for (const call of this.#calls) if (call.isReading) call.laptop.onPartOfMessage?.();
        break;
      case "suspect":
        for (const call of this.#calls) if (call.watch > 0) call.suspect();
        break;
      case "busy":
        tellStory(reply(ReplyTag.BUSY, Number(argument)));
        break;
      case "nearer":
        tellStory(reply(ReplyTag.NEARER, this.#story?.id ?? 0).writeString(argument));
        break;
      case "restart":
        this.#failover.disconnect();
        this.#failover.connect();
        break;
      default:
        for (const node of NODES)
          if (argument === "all" || node.startsWith(argument)) this.conditions.set(node, verb);
        for (const call of this.#calls) if (call.is("dead")) call.end();
    }
    this.#showState();
  }

  /** Answers come before the timers of the same millisecond, but after those that are overdue. */
  #pass(millis: number): void {
    const until = this.#nowMillis + millis;
    for (;;) {
      const [timer, answer] = [firstOf(this.#timers), firstOf(this.#answers)];
      if (Math.min(timer.atMillis, answer.atMillis) > until) break;
      const task = timer.atMillis < Math.max(this.#nowMillis, answer.atMillis) ? timer : answer;
      for (const tasks of [this.#timers, this.#answers]) tasks.delete(task);
      this.#nowMillis = Math.max(this.#nowMillis, task.atMillis);
      task.run();
      this.#showState();
    }
    this.#nowMillis = until;
  }

  #showState(): void {
    if (this.#failover.state !== this.#shownState) this.note(this.#failover.state);
    this.#shownState = this.#failover.state;
  }
}

function firstOf(tasks: Set<Task>): Task {
  const never = { atMillis: Infinity, run() {} };
  return [...tasks].reduce((first, it) => (it.atMillis < first.atMillis ? it : first), never);
}

/** One dial, as its node sees it. Once it has lost a message, it stays silent for good. */
class Call implements Connection {
  isReading = false;
  watch = 0;
  #isClosed = false;
  #isStranded = false;
  #watched = "";
  #hasHedge = false;
  #insistedAtMillis = -Infinity;

  constructor(
    readonly scene: FailoverScene,
    readonly node: string,
    readonly laptop: Receiver,
  ) {
    if (this.is("dead")) this.end();
    this.#beat();
  }

  send(message: Uint8Array): void {
    const request = new ByteReader(message);
    const [tag, id] = [request.readByte(), request.readVarint()];
    const [name = ""] = Object.entries(RequestTag).find(([, it]) => it === tag) ?? [];
    const kind = name.toLowerCase().replace("_standalone", "");
    if (kind !== "hello") this.scene.note(`${kind} to ${this.node}`);
    if (kind === "hello") {
      const welcome = reply(ReplyTag.WELCOME, 1).writeString(this.node).writeString("ana");
      welcome.writeByte(1).writeVarint(NODES.length);
      for (const it of NODES) welcome.writeString(it).writeString(it.charAt(0)).writeString(it);
      this.say(welcome);
    } else if (kind === "ping") {
      this.say(reply(ReplyTag.PONG, id));
    } else if (kind === "open") {
      this.isReading = true;
      const homes = reply(ReplyTag.HOMES, id).writeByte(3);
      for (const home of ["a2", "b2", "c2"]) homes.writeString(home);
      if (!this.scene.isBehindBalancer) this.say(homes);
      this.#serve(ReplyTag.LIVE, id);
    } else if (kind === "watch") {
      request.readBytes();
      this.watch = id;
      this.#watched = new TextDecoder().decode(request.readBytes());
    } else if (kind === "close") {
      if (id === this.watch) this.watch = 0;
      else this.isReading = false;
    } else if (kind === "offer" && id !== this.watch) {
      this.#serve(ReplyTag.SAVED, id);
    } else {
      if (kind === "offer") this.#hasHedge = true;
      else this.#insistedAtMillis = this.scene.nowMillis();
      this.#standIn();
    }
  }

  close(): void {
    if (!this.#isClosed) this.scene.note(`hang up on ${this.node}`);
    this.#isClosed = true;
  }

  is(condition: string, node = this.node): boolean {
    return this.scene.conditions.get(node) === condition;
  }

  suspect(): void {
    this.say(reply(ReplyTag.SUSPECTED, this.watch));
  }

  say(message: ByteWriter): void {
    this.#isStranded ||= this.is("silent") || this.is("dead");
    if (!this.#isStranded)
      this.#after(ANSWER_MILLIS, () => this.laptop.onMessage(message.toBytes()));
  }

  end(): void {
    this.#after(ANSWER_MILLIS, () => {
      this.#isClosed = true;
      this.scene.note(`${this.node} hangs up`);
      this.laptop.onClosed();
    });
  }

  #standIn(): void {
    const suspects = this.is("silent", this.#watched) || this.is("dead", this.#watched);
    const isAsked = this.scene.nowMillis() < this.#insistedAtMillis + Protocol.STAND_IN_MILLIS;
    if (suspects && this.#hasHedge) this.suspect();
    if (!this.#hasHedge || !(suspects || isAsked)) return;
    this.#hasHedge = false;
    this.#serve(ReplyTag.SAVED, this.watch);
  }

  #beat(): void {
    this.#after(Protocol.HEARTBEAT_MILLIS, () => {
      if (this.isReading) this.say(reply(ReplyTag.PONG, 0));
      this.#beat();
    });
  }

  #serve(tag: number, id: number): void {
    if (!this.is("stuck")) this.say(reply(tag, id).writeByte(0));
  }

  #after(millis: number, work: () => void): void {
    this.scene.answerAfter(millis, () => this.#isClosed || work());
  }
}

/** A subscription with one offer at a time, whose answer saves all that has been typed. */
class Story implements Stream {
  readonly story = "budget";
  readonly isTurnedAway = false;
  readonly id: number;
  isLive = false;
  readonly #openedAtMillis: number;
  #offeredAtMillis = Infinity;

  constructor(
    readonly scene: FailoverScene,
    readonly connection: NodeConnection,
  ) {
    this.#openedAtMillis = scene.nowMillis();
    this.id = connection.add(this);
    const { id: subscriptionId, story } = this;
    connection.askToCatchUp({ kind: "open", subscriptionId, story, version: new Map() });
    this.offer();
  }

  get isCatchingUp(): boolean {
    return !this.isLive;
  }

  get waitingSinceMillis(): number {
    return this.isLive ? this.#offeredAtMillis : this.#openedAtMillis;
  }

  get unacknowledgedBytes(): number {
    return this.scene.hasPaste ? PASTE_BYTES : 0;
  }

  get awaitsLargeEdit(): boolean {
    return this.isLive && this.scene.hasPaste;
  }

  get needsOwnNode(): boolean {
    return !this.isLive || this.scene.hasPaste;
  }

  offer(): void {
    const { scene, connection, id: subscriptionId } = this;
    connection.failover.onKeys();
    connection.holdsPartialUpload = scene.hasPaste;
    if (!scene.hasKeys || this.#offeredAtMillis < Infinity) return;
    this.#offeredAtMillis = scene.nowMillis();
    connection.send({ kind: "offer", subscriptionId, standalone: true, batch: Uint8Array.of(0) });
    connection.failover.reviewAfterTimeout(this.#offeredAtMillis);
  }

  end(): void {
    this.connection.remove(this.id);
    this.connection.send({ kind: "close", subscriptionId: this.id });
  }

  onReply(reply: SubscriptionReply): void {
    const { scene, connection } = this;
    if (reply.kind === "homes") {
      connection.onHomes(reply.names);
    } else if (reply.kind === "nearer") {
      connection.onNearer(reply.node);
    } else if (reply.kind === "live") {
      this.isLive = true;
      connection.failover.reviewNow();
    } else {
      scene.note(`saved by ${connection.node}`);
      connection.sample(scene.nowMillis() - this.#offeredAtMillis);
      this.#offeredAtMillis = Infinity;
      scene.hasKeys = scene.hasPaste = connection.holdsPartialUpload = false;
      connection.failover.onProgress();
    }
  }

  takeAcks(): void {
    this.scene.note("saved by the standby");
    this.scene.hasKeys = this.scene.hasPaste;
  }

  unacknowledgedKeys() {
    return this.scene.hasKeys && !this.needsOwnNode ? KEYS : [];
  }

  applyFromStandby(): void {}
}
