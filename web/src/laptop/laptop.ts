import { Author, ByteReader } from "../text";
import { Alarm } from "./alarm";
import { type Clock, systemClock } from "./clock";
import { Copy, type CopyOwner } from "./copy";
import { IndexedDbStorage } from "./indexed-db-storage";
import { knockingFirst } from "./knock";
import { Listeners } from "./listeners";
import { type Network, webSockets } from "./network";
import type { Premises } from "./premises";
import type { Storage, StorySummary } from "./storage";
import { describeFailure } from "./stored-story";
import { Story } from "./story";
import { claimsOf } from "./token";
import { Uplink } from "./uplink";
import { WakefulClock } from "./wakeful-clock";
import type { Member, Role } from "./wire/reply";
import { Wire } from "./wire/wire";

const STORY_ID = /^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$/;
/** How often storage is searched for edits that another tab left, and how old they must be. */
const SWEEP_MILLIS = 2_000;
/** How many stories that nobody has open are in memory at once, to be sent. */
const MAX_BACKGROUND_COPIES = 16;
/** The subject of a storage failure that belongs to no story. */
const WHOLE_STORAGE = "";

export interface LaptopOptions {
  /** The user is read from it unchecked, so a laptop starts offline, and with an expired token. */
  token: string;
  /** The `http(s)` URLs of nodes or of load balancers. The first is tried first. */
  servers: readonly string[];
  /** By default the user's IndexedDB. If it fails, the laptop says so and works on. */
  storage?: Storage;
  /** By default the global `WebSocket`. */
  network?: Network;
  clock?: Clock;
}

/**
 * One tab's laptop, from its start to its stop or crash.
 *
 * It owns the copy of each story that is open or has edits to send, whichever tab made them, and
 * puts them on whichever connection its uplink has. No edit ever waits for that connection.
 */
export class Laptop {
  readonly user: string;
  readonly #premises: Premises;
  readonly #uplink: Uplink;
  readonly #sweeping: Alarm;
  readonly #listeners = new Listeners();
  readonly #copies = new Map<string, Copy>();
  readonly #open = new Map<string, Promise<Story>>();
  readonly #storageFailures = new Map<string, string>();
  readonly #closing = new Set<Promise<void>>();
  #role: Role;
  #rejection: string | undefined;
  #deferral: string | undefined;
  #rememberedMembers = "";
  #isStopped = false;

  private constructor({ token, servers, storage, network, clock = systemClock }: LaptopOptions) {
    if (servers.length === 0) throw new RangeError("a laptop needs a server");
    const { user, role } = claimsOf(token);
    this.user = user;
    this.#role = role;
    this.#premises = {
      user,
      isEditor: () => this.isEditor,
      clock: new WakefulClock(clock),
      network: network ?? knockingFirst(webSockets(WebSocket)),
      storage: storage ?? new IndexedDbStorage(user),
      random: Math.random,
    };
    this.#sweeping = new Alarm(this.#premises.clock, () => this.#sweep(SWEEP_MILLIS));
    this.#uplink = new Uplink(this.#premises, servers, token, {
      onSession: () => this.#onSession(),
      onWelcome: ({ role }) => {
        this.#role = role;
        this.#listeners.tell();
      },
      onMembers: (members) => this.#rememberMembers(members),
      onDeferred: (reason) => {
        this.#deferral = reason;
        this.#listeners.tell();
      },
      onRejected: (reason) => {
        this.#rejection = reason;
        this.#listeners.tell();
      },
    });
  }

  /** Every story's unsaved edits are sent from now on, without being asked for. */
  static async start(options: LaptopOptions): Promise<Laptop> {
    const laptop = new Laptop(options);
    laptop.#uplink.connect();
    laptop.#premises.storage.watch((story) => laptop.#onWrittenElsewhere(story));
    void laptop.#recallMembers();
    return laptop;
  }

  get role(): Role {
    return this.#role;
  }

  get isEditor(): boolean {
    return this.#role === "editor" || this.#role === "admin";
  }

  /** The node that it is connected to. */
  get node(): string | undefined {
    return this.#uplink.current?.node;
  }

  /** The nodes' own URLs, with the one that it is connected to first. */
  get nodeUrls(): string[] {
    const { current, routes } = this.#uplink;
    const others = routes.memberUrls.filter((url) => url !== current?.url);
    return others.length < routes.memberUrls.length && current ? [current.url, ...others] : others;
  }

  /** Why the token was turned down. Edits are kept, and sent after `renew`. */
  get rejection(): string | undefined {
    return this.#rejection;
  }

  /** Why the last node to answer would not take this user just now. The laptop keeps trying. */
  get deferral(): string | undefined {
    return this.#deferral;
  }

  /** Whether stopping would lose edits, since neither storage nor a node has taken them. */
  get hasEditsOnlyInMemory(): boolean {
    const isUnsent = ({ ledger }: Copy) => [...ledger.unacknowledged()].length > 0;
    return this.storageFailure !== undefined && [...this.#copies.values()].some(isUnsent);
  }

  /** Why storage is failing. Writes are tried again until they work. */
  get storageFailure(): string | undefined {
    return [...this.#storageFailures.values()][0];
  }

  /** Hears that any of the above, or `stories`, may have changed. Returns what unsubscribes. */
  onStatus(listener: () => void): () => void {
    return this.#listeners.add(listener);
  }

  /** Takes a new token for the same user, and tries again whatever was refused. */
  renew(token: string): void {
    const { user, role } = claimsOf(token);
    if (user !== this.user) throw new RangeError(`the token is not ${this.user}'s`);
    if (this.#isStopped) return;
    this.#role = role;
    this.#rejection = undefined;
    this.#uplink.renew(token);
    this.#uplink.connect();
    for (const { link } of this.#copies.values()) link?.offers.offerAgain();
    this.#listeners.tell();
  }

  /** The network has come back, so there is no sense in waiting to dial. */
  retryNow(): void {
    this.#uplink.dialAfresh();
  }

  /** The stories that are on this laptop; none if storage fails. */
  stories(): Promise<StorySummary[]> {
    return this.#premises.storage.covers("all").catch((cause) => {
      this.#onStorageFailure(WHOLE_STORAGE, describeFailure(cause));
      return [];
    });
  }

  /** Resolves once this laptop's copy, if any, is loaded. Opening it again gives the same story. */
  async open(id: string): Promise<Story> {
    if (!STORY_ID.test(id)) {
      throw new RangeError(
        "a story's id is 1 to 128 of A-Z a-z 0-9 . _ -, starting with a letter or digit",
      );
    }
    if (this.#isStopped) throw new Error("the laptop has stopped");
    let story = this.#open.get(id);
    if (!story) {
      if (this.#copies.size >= Wire.MAX_LINKS_PER_LAPTOP)
        throw new Error("too many stories are open");
      const copy = this.#copies.get(id) ?? this.#load(id);
      const onClose = () => {
        this.#open.delete(id);
        copy.review();
      };
      story = copy.loading.then(() => new Story(copy, onClose));
      this.#open.set(id, story);
    }
    return story;
  }

  /** Resolves once every edit is durable, or storage has failed once more. */
  async stop(): Promise<void> {
    this.#isStopped = true;
    this.#sweeping.cancel();
    for (const story of await Promise.all(this.#open.values())) story.close();
    for (const copy of this.#copies.values()) this.#release(copy);
    this.#uplink.disconnect();
    await Promise.all(this.#closing);
    this.#premises.storage.close();
  }

  readonly #copyOwner: CopyOwner = {
    onChange: (copy) => {
      if (copy.isLoaded && !this.#open.has(copy.story) && !copy.hasEditsToSend) this.#release(copy);
    },
    onLinkWanted: () => this.#uplink.hurry(),
    onStorageFailure: (copy, reason) => this.#onStorageFailure(copy.story, reason),
  };

  #load(id: string): Copy {
    // Always a new author: storage may have lost steps of the last, whose ids would be used again.
    const copy = new Copy(this.#premises, this.#copyOwner, id, () =>
      Author.of(this.user, drawNonce()),
    );
    this.#copies.set(id, copy);
    void copy.loading.then(() => {
      if (this.#copies.get(id) === copy) copy.relink(this.#uplink.current, false);
    });
    return copy;
  }

  #release(copy: Copy): void {
    if (this.#copies.get(copy.story) !== copy) return;
    this.#copies.delete(copy.story);
    const closing = copy.close().then(() => {
      this.#closing.delete(closing);
      this.#listeners.tell();
    });
    this.#closing.add(closing);
  }

  #onSession(): void {
    const session = this.#uplink.current;
    for (const copy of [...this.#copies.values()]) if (copy.isLoaded) copy.relink(session, false);
    if (session) this.#deferral = undefined;
    if (session) void this.#sweep(0);
    this.#listeners.tell();
  }

  #rememberMembers(members: readonly Member[]): void {
    if (JSON.stringify(members) !== this.#rememberedMembers) {
      this.#rememberedMembers = JSON.stringify(members);
      this.#premises.storage.rememberMembers(members).then(
        () => this.#onStorageFailure(WHOLE_STORAGE, undefined),
        (cause) => this.#onStorageFailure(WHOLE_STORAGE, describeFailure(cause)),
      );
    }
  }

  async #recallMembers(): Promise<void> {
    try {
      const members = await this.#premises.storage.members();
      if (this.#uplink.routes.knowsMembers) return;
      this.#uplink.routes.learn(members);
      this.#rememberedMembers = JSON.stringify(members);
    } catch (cause) {
      this.#onStorageFailure(WHOLE_STORAGE, describeFailure(cause));
    }
  }

  #onWrittenElsewhere(story: string): void {
    void this.#copies.get(story)?.stored.read();
    this.#listeners.tell();
  }

  /** Takes up stories whose unsaved edits are too old for a living tab to be sending them. */
  async #sweep(minAgeMillis: number): Promise<void> {
    const { storage, clock } = this.#premises;
    // A failure here is reported by whoever next has something to write.
    const covers = await storage.covers("unsaved").catch(() => []);
    if (this.#isStopped || !this.#uplink.current) return;
    let hasMore = false;
    for (const { id, changedAtMillis } of covers) {
      const copy = this.#copies.get(id);
      if (Math.abs(clock.epochMillis() - changedAtMillis) < minAgeMillis) continue;
      if (copy) void copy.stored.read();
      else if (this.#copies.size - this.#open.size < MAX_BACKGROUND_COPIES) this.#load(id);
      else hasMore = true;
    }
    this.#sweeping.ringWithin(hasMore ? SWEEP_MILLIS / 10 : SWEEP_MILLIS);
  }

  #onStorageFailure(subject: string, reason: string | undefined): void {
    const before = this.storageFailure;
    if (reason === undefined) {
      this.#storageFailures.delete(subject);
      this.#storageFailures.delete(WHOLE_STORAGE);
    } else {
      this.#storageFailures.set(subject, reason);
    }
    if (this.storageFailure !== before) this.#listeners.tell();
  }
}

function drawNonce(): string {
  return new ByteReader(crypto.getRandomValues(new Uint8Array(8))).readLong();
}
