import "fake-indexeddb/auto";
import { randomUUID } from "node:crypto";
import { onTestFinished } from "vitest";
import { WebSocket } from "ws";
import {
  IndexedDbStorage,
  Laptop,
  type LaptopOptions,
  type Network,
  type Storage,
  type Story,
  webSockets,
} from "../../../src/laptop";

const sockets = webSockets(WebSocket as unknown as typeof globalThis.WebSocket);

/** Good enough for a laptop that never meets a node. */
export function unsignedToken(user: string, role?: string): string {
  return `x.${Buffer.from(JSON.stringify({ sub: user, role })).toString("base64url")}.x`;
}

/** One computer, whose tabs share its storage. */
export class Machine {
  readonly storageName = randomUUID();

  constructor(
    readonly token = unsignedToken("ana"),
    readonly url = "http://nowhere.invalid",
  ) {}

  async tab(line = new Line(), options: Partial<LaptopOptions> = {}): Promise<Tab> {
    const storage = new FallibleStorage(this.storageName);
    const { token, url } = this;
    const laptop = await Laptop.start({
      token,
      servers: [url],
      storage,
      network: line.network,
      ...options,
    });
    const tab = new Tab(laptop, line, storage);
    onTestFinished(() => tab.crash());
    return tab;
  }

  offlineTab(): Promise<Tab> {
    return this.tab(new Line(() => "refused"));
  }
}

export class Tab {
  constructor(
    readonly laptop: Laptop,
    readonly line: Line,
    readonly storage: FallibleStorage,
  ) {}

  async open(id: string): Promise<Editor> {
    return new Editor(await this.laptop.open(id));
  }

  /** Nothing more reaches storage or a node. */
  crash(): Promise<void> {
    this.line.cut();
    this.storage.close();
    return this.laptop.stop();
  }
}

/** Keeps a text from a story's changes alone, as the page does. */
export class Editor {
  shown: string;

  constructor(readonly story: Story) {
    this.shown = story.text();
    story.onChange((changes) => {
      for (const { at, deleted, inserted } of changes) this.#splice(at, deleted, inserted);
    });
  }

  type(text: string, at = this.shown.length): void {
    this.story.insert(at, text);
    this.#splice(at, 0, text);
  }

  delete(from: number, to: number): void {
    this.story.delete(from, to);
    this.#splice(from, to - from, "");
  }

  #splice(at: number, deleted: number, inserted: string): void {
    this.shown = this.shown.slice(0, at) + inserted + this.shown.slice(at + deleted);
  }
}

class FallibleStorage extends IndexedDbStorage {
  /** Each write waits for this, and fails if it does. */
  beforeWrite = async () => {};

  /** Each read of a log waits for this. */
  beforeRead = async () => {};

  override async read(...call: Parameters<Storage["read"]>): ReturnType<Storage["read"]> {
    await this.beforeRead();
    return super.read(...call);
  }

  override async write(...call: Parameters<Storage["write"]>): ReturnType<Storage["write"]> {
    await this.beforeWrite();
    return super.write(...call);
  }
}

/** Holds up a tab's reads or writes. Returns what lets them go on. */
export function pause({ storage }: Tab, what: "beforeRead" | "beforeWrite"): () => void {
  let resume = () => {};
  const paused = new Promise<void>((resolve) => {
    resume = resolve;
  });
  storage[what] = () => paused;
  return resume;
}

/** Holds the lock on a machine's logs, as a process that is stopped inside a call does. Returns what frees it. */
export async function lockLogs({ storageName }: Machine): Promise<() => void> {
  const opening = indexedDB.open(`quillhouse/${storageName}`);
  await new Promise((resolve) => opening.addEventListener("success", resolve));
  const notes = opening.result.transaction("notes", "readwrite").objectStore("notes");
  let isHeld = true;
  await new Promise<void>((resolve) => {
    const ask = () => {
      notes.get("").onsuccess = () => {
        resolve();
        if (isHeld) ask();
      };
    };
    ask();
  });
  return () => {
    isHeld = false;
    opening.result.close();
  };
}

const OPEN = 3;

/** A tab's network path to the cluster, which a test can cut, silence or reroute. */
export class Line {
  readonly dialled: string[] = [];
  /** How many times a story has been opened, which it is anew after each move. */
  opens = 0;
  sentBytes = 0;
  receivedBytes = 0;
  /** The line is cut as soon as this is true after a message. */
  cutWhen = () => false;
  /** The tag of replies that the tab does not get. */
  droppedTag: number | undefined;
  readonly #open = new Set<{ silent: boolean; unheard: boolean; drop(): void }>();

  /** @param route where a dial really goes, or that it is "refused", or "lost" with no answer */
  constructor(public route: (url: string) => string = (url) => url) {}

  readonly network: Network = (url, receiver) => {
    this.dialled.push(url);
    const target = this.route(url);
    const state = {
      silent: false,
      unheard: false,
      drop: () => {
        if (!this.#open.delete(state)) return;
        connection?.close();
        receiver.onClosed();
      },
    };
    this.#open.add(state);
    if (target === "refused") setTimeout(state.drop);
    const connection = target.startsWith("http")
      ? sockets(target, {
          onMessage: (message) => {
            if (state.silent || message[0] === this.droppedTag) return;
            receiver.onMessage(message);
            this.receivedBytes += message.length;
            if (this.cutWhen()) this.cut();
          },
          onClosed: () => state.silent || state.drop(),
        })
      : undefined;
    return {
      send: (message) => {
        if (state.silent || state.unheard) return;
        connection?.send(message);
        if (message[0] === OPEN) this.opens++;
        this.sentBytes += message.length;
      },
      close: () => {
        this.#open.delete(state);
        connection?.close();
      },
    };
  };

  cut(): void {
    this.route = () => "refused";
    for (const connection of this.#open) connection.drop();
  }

  mend(): void {
    this.cutWhen = () => false;
    this.route = (url) => url;
  }

  /** The connections that are open carry nothing more, and neither end is told. */
  silence(): void {
    for (const connection of this.#open) connection.silent = true;
  }

  /** The connections that are open still bring the node's messages, but take none to it. */
  stallUpward(): void {
    for (const connection of this.#open) connection.unheard = true;
  }
}
