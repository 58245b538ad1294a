import { Author, ByteReader } from "../text";
import { BackgroundClock } from "./background-clock";
import { type Clock, systemClock } from "./clock";
import { CoalescingTimer } from "./coalescing-timer";
import { browserNetwork } from "./connection/browser-network";
import { Failover } from "./connection/failover";
import { type Network, ownPath, webSockets } from "./connection/network";
import type { EarlierAuthor } from "./current-author";
import type { LaptopContext } from "./laptop-context";
import { Listeners } from "./listeners";
import { LocalStory, type LocalStoryOwner } from "./local-story";
import { mergeInThisThread, type StartMerger } from "./merger";
import { EDITOR_TOO_OLD, Protocol } from "./protocol/protocol";
import type { ClusterIdentity, Member, Role } from "./protocol/reply";
import { IndexedDbStorage } from "./store/indexed-db-storage";
import { KnownClusters, storyOf } from "./store/known-clusters";
import { describeFailure } from "./store/persistent-replica";
import { SpareSweep } from "./store/spare-sweep";
import {
  isFromAnotherCluster,
  type LogHeader,
  type SpareKeys,
  type Storage,
  type StorySummary,
} from "./store/storage";
import { Story } from "./story";
import { claimsOf, issuerOf } from "./token";

const STORY_ID = /^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$/;
/** How often storage is searched for edits that another tab left, and how old they must be. */
const SWEEP_MILLIS = 2_000;
/** How many stories that nobody has open are in memory at once, to be sent. */
const MAX_BACKGROUND_STORIES = 16;
/** How long one of them stays out, once it has given its place to another. */
const STUCK_WAIT_MILLIS = 60_000;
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
  /** Where backlogs are merged. By default in this thread. */
  startMerger?: StartMerger;
}

/**
 * The client in one browser tab, from its start to its stop or crash.
 *
 * It owns a `LocalStory` for each story that is open or has edits to send, whichever tab made them,
 * and subscribes each on the connection that `Failover` provides. No edit waits for that
 * connection.
 */
export class Laptop {
  readonly user: string;
  readonly #context: LaptopContext;
  readonly #failover: Failover;
  readonly #sweeping: CoalescingTimer;
  readonly #spareSweep: SpareSweep;
  readonly #listeners = new Listeners();
  readonly #localStories = new Map<string, LocalStory>();
  readonly #open = new Map<string, Promise<Story>>();
  readonly #storageFailures = new Map<string, string>();
  /** By story. A run goes on over a close only if its author does. */
  readonly #closedAuthors = new Map<string, EarlierAuthor>();
  /** By story, when each that was stuck last gave up its place in memory. */
  readonly #gaveWayAtMillis = new Map<string, number>();
  readonly #closing = new Set<Promise<void>>();
  #role: Role;
  #issuer: string;
  /** The cluster that last accepted a token, which may not be the token that is in use. */
  #cluster: ClusterIdentity | undefined;
  /** The stories that only the cluster before a restore is known to have, once looked for. */
  #unchecked: Promise<string[]> | undefined;
  #rejection: string | undefined;
  #deferral: string | undefined;
  #rememberedMembers = "";
  #isStopped = false;

  private constructor({
    token,
    servers,
    storage,
    network,
    clock = systemClock,
    startMerger = mergeInThisThread,
  }: LaptopOptions) {
    if (servers.length === 0) throw new RangeError("a laptop needs a server");
    const { user, role } = claimsOf(token);
    this.user = user;
    this.#role = role;
    this.#issuer = issuerOf(token);
    storage ??= new IndexedDbStorage(user);
    this.#context = {
      user,
      isEditor: () => this.isEditor,
      issuer: () => this.#issuer,
      knownClusters: new KnownClusters(storage),
      clock: new BackgroundClock(clock),
      network: network ?? browserNetwork(webSockets(WebSocket, ownPath), clock),
      storage,
      startMerger,
      random: Math.random,
    };
    this.#sweeping = new CoalescingTimer(this.#context.clock, () => this.#sweep(SWEEP_MILLIS));
    this.#spareSweep = new SpareSweep(this.#context, {
      isOwn: (writer) =>
        [...this.#localStories.values()].some(({ stored }) => stored.spareWriter === writer),
      read: (story) => this.#localStories.get(story)?.stored.read(),
      onChange: () => this.#listeners.tell(),
    });
    this.#failover = new Failover(this.#context, servers, token, {
      onConnection: () => this.#onConnection(),
      onWelcome: ({ role, cluster }) => {
        this.#role = role;
        if (cluster?.issuer !== this.#cluster?.issuer) this.#onCluster(cluster);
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
    laptop.#failover.connect();
    laptop.#context.storage.watch((story) => laptop.#onWrittenElsewhere(story));
    void laptop.#recallMembers();
    void laptop.#spareSweep.sweep();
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
    return this.#failover.current?.node;
  }

  /** The nodes' own URLs, with the one that it is connected to first. */
  get nodeUrls(): string[] {
    const { current, nodeChooser } = this.#failover;
    const others = nodeChooser.memberUrls.filter((url) => url !== current?.url);
    return others.length < nodeChooser.memberUrls.length && current
      ? [current.url, ...others]
      : others;
  }

  /** Why the token was turned down. Edits are kept, and sent after `renew`. */
  get rejection(): string | undefined {
    return this.#rejection;
  }

  /** Why the last node to answer would not take this user just now. The laptop keeps trying. */
  get deferral(): string | undefined {
    return this.#deferral;
  }

  /** Whether that was because the node is too new for this build. */
  get isOutdated(): boolean {
    return this.#deferral === EDITOR_TOO_OLD;
  }

  /** Whether stopping would lose edits, since neither storage nor a node has taken them. */
  get hasEditsOnlyInMemory(): boolean {
    const isUnsent = ({ unsavedEdits }: LocalStory) =>
      unsavedEdits.unacknowledgedSteps + unsavedEdits.owed.steps > 0;
    return this.storageFailure !== undefined && [...this.#localStories.values()].some(isUnsent);
  }

  /** Why storage is failing. Writes are tried again until they work. */
  get storageFailure(): string | undefined {
    return [...this.#storageFailures.values()][0];
  }

  /** Keys that another tab has stored, and that are not yet in their story's log. */
  get spareKeys(): readonly SpareKeys[] {
    return this.#spareSweep.left;
  }

  /** Removes stranded keys, which the user has kept elsewhere or given up. */
  discardSpareKeys(keys: SpareKeys): Promise<void> {
    return this.#spareSweep.discard(keys);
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
    if (issuerOf(token) !== this.#issuer) this.#unchecked = undefined;
    this.#issuer = issuerOf(token);
    this.#rejection = undefined;
    for (const id of this.#gaveWayAtMillis.keys()) this.#gaveWayAtMillis.set(id, -Infinity);
    this.#failover.renew(token);
    this.#failover.connect();
    for (const { subscription } of this.#localStories.values()) subscription?.outgoing.offerAgain();
    this.#listeners.tell();
  }

  /** The network has come back, so there is no sense in waiting to dial. */
  retryNow(): void {
    this.#failover.dialAfresh();
  }

  /** This desk's stories that are on this laptop; none if storage fails. */
  async stories(): Promise<StorySummary[]> {
    const headers = await this.#headers("all").catch((cause) => {
      this.#onStorageFailure(WHOLE_STORAGE, describeFailure(cause));
      return [];
    });
    return headers
      .filter(({ isEmptied }) => !isEmptied)
      .map((header) => ({ ...header, id: storyOf(header.id) }));
  }

  /** Resolves once the stored replica, if any, is loaded. Opening it again gives the same story. */
  async open(id: string): Promise<Story> {
    if (!STORY_ID.test(id)) {
      throw new RangeError(
        "a story's id is 1 to 128 of A-Z a-z 0-9 . _ -, starting with a letter or digit",
      );
    }
    if (this.#isStopped) throw new Error("the laptop has stopped");
    let story = this.#open.get(id);
    if (!story) {
      if (this.#localStories.size >= Protocol.MAX_SUBSCRIPTIONS_PER_LAPTOP)
        throw new Error("too many stories are open");
      const localStory = this.#localStories.get(id) ?? this.#load(id);
      const onClose = () => {
        this.#open.delete(id);
        localStory.review();
      };
      story = localStory.loading.then(() => new Story(localStory, onClose));
      this.#open.set(id, story);
      // It was in memory to be sent, and its subscription may not know yet that its node is silent.
      if (localStory.isLive) localStory.resubscribe(this.#failover.current, true);
    }
    return story;
  }

  /** The result says whether the story, which is open by then, has all that was saved before this call. */
  whenUpToDate(id: string): () => boolean {
    const earlier = this.#localStories.get(id)?.subscription;
    return () => this.#localStories.get(id)?.isUpToDateSince(earlier) ?? false;
  }

  /** Resolves once every edit is durable, or storage has failed once more. */
  async stop(): Promise<void> {
    this.#isStopped = true;
    this.#sweeping.cancel();
    this.#spareSweep.stop();
    for (const story of await Promise.all(this.#open.values())) story.close();
    for (const localStory of this.#localStories.values()) this.#release(localStory);
    this.#failover.disconnect();
    await Promise.all(this.#closing);
    this.#context.storage.close();
  }

  readonly #localStoryOwner: LocalStoryOwner = {
    onChange: (localStory) => {
      if (localStory.isLoaded && !this.#open.has(localStory.story) && !localStory.hasEditsToSend)
        this.#release(localStory);
    },
    onStorageFailure: (localStory, reason) => this.#onStorageFailure(localStory.story, reason),
  };

  /** Those of the copies that are not an unrelated cluster's. */
  async #headers(which: "all" | "unsaved"): Promise<LogHeader[]> {
    const { storage, knownClusters } = this.#context;
    const headers = await storage.headers(which);
    await knownClusters.recalled;
    return headers.filter((header) => !knownClusters.differ(header, this.#issuer));
  }

  /** @param copy a story's id, or the name of one of its copies */
  #load(copy: string): LocalStory {
    const id = storyOf(copy);
    const localStory = new LocalStory(
      this.#context,
      this.#localStoryOwner,
      copy,
      () => Author.of(this.user, drawNonce()),
      this.#closedAuthors.get(id),
    );
    this.#closedAuthors.delete(id);
    this.#gaveWayAtMillis.delete(id);
    this.#localStories.set(id, localStory);
    void localStory.loading.then(() => {
      if (this.#localStories.get(id) === localStory)
        localStory.resubscribe(this.#failover.current, false);
    });
    return localStory;
  }

  #release(localStory: LocalStory): void {
    if (this.#localStories.get(localStory.story) !== localStory) return;
    this.#localStories.delete(localStory.story);
    const { authorInUse } = localStory;
    if (authorInUse) this.#closedAuthors.set(localStory.story, authorInUse);
    const closing = localStory.close().then(() => {
      this.#closing.delete(closing);
      if (!this.#localStories.has(localStory.story))
        this.#context.storage.release?.(localStory.story);
      // No later write would clear its failure.
      if (localStory.unsavedEdits.unstored === 0 && !this.#localStories.has(localStory.story))
        this.#storageFailures.delete(localStory.story);
      this.#listeners.tell();
    });
    this.#closing.add(closing);
  }

  #onConnection(): void {
    const connection = this.#failover.current;
    for (const localStory of [...this.#localStories.values()])
      if (localStory.isLoaded) localStory.moveTo(connection);
    if (connection) this.#deferral = undefined;
    if (connection) void this.#sweep(0);
    this.#listeners.tell();
  }

  #onCluster(cluster: ClusterIdentity | undefined): void {
    this.#cluster = cluster;
    if (cluster) this.#context.knownClusters.onReached(cluster);
    // Those that were kept for an earlier cluster must leave before this one can ask for them.
    for (const localStory of [...this.#localStories.values()]) localStory.review();
    if (cluster) this.#sweeping.runWithin(0);
  }

  #rememberMembers(members: readonly Member[]): void {
    if (JSON.stringify(members) !== this.#rememberedMembers) {
      this.#rememberedMembers = JSON.stringify(members);
      this.#context.storage.rememberMembers(members).then(
        () => this.#onStorageFailure(WHOLE_STORAGE, undefined),
        (cause) => this.#onStorageFailure(WHOLE_STORAGE, describeFailure(cause)),
      );
    }
  }

  async #recallMembers(): Promise<void> {
    try {
      const members = await this.#context.storage.members();
      if (this.#failover.nodeChooser.knowsMembers) return;
      this.#failover.nodeChooser.learn(members);
      this.#rememberedMembers = JSON.stringify(members);
    } catch (cause) {
      this.#onStorageFailure(WHOLE_STORAGE, describeFailure(cause));
    }
  }

  #onWrittenElsewhere(story: string | undefined): void {
    for (const id of story === undefined ? this.#localStories.keys() : [storyOf(story)])
      void this.#localStories.get(id)?.stored.read();
    this.#listeners.tell();
  }

  /** Loads and sends stories whose unsaved edits are so old that their tab has probably closed. */
  async #sweep(minAgeMillis: number): Promise<void> {
    const { clock } = this.#context;
    // A failure here is reported by whoever next has something to write.
    const headers = await this.#headers("unsaved").catch(() => []);
    const issuer = this.#issuer;
    if (this.#cluster?.issuer === issuer) this.#unchecked ??= this.#findUnchecked();
    const found = (await this.#unchecked) ?? [];
    const unchecked = issuer === this.#issuer ? found : [];
    if (this.#isStopped || !this.#failover.current) return;
    while (unchecked.length > 0 && this.#makeRoomInBackground()) {
      const copy = unchecked.pop() as string;
      if (!this.#localStories.has(storyOf(copy))) this.#load(copy);
    }
    let hasMore = unchecked.length > 0;
    const unsent = headers
      .filter((it) => Math.abs(clock.epochMillis() - it.changedAtMillis) >= minAgeMillis)
      .map(({ id }) => id)
      .filter((copy) => !this.#gaveWayAtMillis.has(storyOf(copy)));
    const due = [...this.#gaveWayAtMillis]
      .filter(([, millis]) => clock.nowMillis() - millis >= STUCK_WAIT_MILLIS)
      .map(([id]) => id);
    for (const copy of [...unsent, ...due]) {
      const localStory = this.#localStories.get(storyOf(copy));
      if (localStory) void localStory.stored.read();
      else if (this.#makeRoomInBackground()) this.#load(copy);
      else hasMore = true;
    }
    this.#sweeping.runWithin(hasMore ? SWEEP_MILLIS / 10 : SWEEP_MILLIS);
  }

  /** Whether one more story may be loaded. If need be, one that is stuck gives up its place. */
  #makeRoomInBackground(): boolean {
    const most = Math.min(
      this.#open.size + MAX_BACKGROUND_STORIES,
      Protocol.MAX_SUBSCRIPTIONS_PER_LAPTOP,
    );
    if (this.#localStories.size < most) return true;
    const stuck = [...this.#localStories.values()].find(
      ({ story, isStuck }) => isStuck && !this.#open.has(story),
    );
    if (!stuck) return false;
    this.#release(stuck);
    this.#gaveWayAtMillis.set(stuck.story, this.#context.clock.nowMillis());
    return true;
  }

  /** After a restore, any story on this laptop may have words that were lost. */
  async #findUnchecked(): Promise<string[]> {
    const headers = await this.#headers("all").catch(() => {
      // The next sweep looks again.
      this.#unchecked = undefined;
      return [];
    });
    return headers.filter((each) => isFromAnotherCluster(each, this.#issuer)).map(({ id }) => id);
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
