import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "../browser/support/cluster";

/** A cluster's stores and a browser's name the nodes' addresses, so these cannot be chosen later. */
export const FIRST_PORT = 18_900;

export const NODE_OPTIONS = [1, 2, 3].flatMap((n) => [
  "--node",
  `n${n},r${n},127.0.0.1:${FIRST_PORT + 10 * (n - 1)}`,
]);

/** What one release's archive of stores holds, once it is unpacked in `dir`. */
export const storesIn = (dir: string) => ({
  cluster: join(dir, "cluster"),
  backup: join(dir, "backup"),
  /** A cluster that the release itself restored from that backup, and ran. */
  restored: join(dir, "after-a-loss"),
  followed: join(dir, "followed"),
  laptops: join(dir, "laptops"),
  browser: join(dir, "browser.json"),
  answers: join(dir, "answers.json"),
});

export const archiveOf = (release: string) => join(import.meta.dirname, `${release}.tar.gz`);

export const COMMENT = "Is this on the record?";
export const RESTRICTED_WORDS = "Our source is the clerk.";
export const UNSENT_IN_JAVA = " [From the train.]";
export const UNSENT_IN_BROWSER = "[From the court.] ";

/** Spellings that the nodes of 42f9f8a8 took for a time, by story, each with that time. */
export const EMBARGOES: Record<string, [value: string, time: string]> = {
  "small-letters": ["2099-05-01t06:00:00z", "2099-05-01T06:00:00Z"],
  "leap-second": ["2099-06-30T23:59:60Z", "2099-06-30T23:59:59Z"],
  midnight: ["2099-05-01T24:00:00Z", "2099-05-02T00:00:00Z"],
  offset: ["2099-05-01T06:00:00+05:30:15", "2099-05-01T00:29:45Z"],
  "bare-point": ["2099-05-01T06:00:00.Z", "2099-05-01T06:00:00Z"],
  nanoseconds: ["2099-05-01T06:00:00.123456789Z", "2099-05-01T06:00:00.123Z"],
  "padded-year": ["+02099-05-01T06:00:00Z", "2099-05-01T06:00:00Z"],
};

/** What the release that wrote the stores said of them. */
export interface Answers {
  stories: Record<string, StoredStory>;
  /** The words of each sign-off that customers may use, by its path under `/api`. */
  usable: Record<string, string>;
  embargoed: string;
  kill: string;
  cursor: string;
  revokedToken: string;
}

interface StoredStory {
  text: string;
  fields: Record<string, string>;
  signOffs: Record<string, unknown>[];
}

/** Starts the nodes of a cluster that `init` made. The result stops them. */
export function runNodes(cluster: Cluster): (signal: NodeJS.Signals) => Promise<void> {
  const running = cluster.nodes.map(({ config }) =>
    spawn(cluster.launcher, ["node", config], { stdio: "ignore" }),
  );
  const ended = running.map((node) => once(node, "close"));
  return async (signal) => {
    for (const node of running) node.kill(signal);
    await Promise.all(ended);
  };
}

/** One user's HTTP requests, repeated for a minute while the answer is "not now". */
export class Api {
  constructor(private readonly token: string) {}

  async send(path: string, request: RequestInit = {}): Promise<Response> {
    const headers = { Authorization: `Bearer ${this.token}`, ...request.headers };
    for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(200)) {
      const url = `http://127.0.0.1:${FIRST_PORT}/api/${path}`;
      const answer = await fetch(url, { ...request, headers }).catch(() => undefined);
      if (answer && answer.status !== 503) return answer;
    }
    throw new Error(`${path} was not answered`);
  }

  async text(path: string, request?: RequestInit): Promise<string> {
    const answer = await this.send(path, request);
    if (!answer.ok) throw new Error(`${path} got ${answer.status}: ${await answer.text()}`);
    return answer.text();
  }

  async story(story: string): Promise<StoredStory> {
    const { text, fields } = JSON.parse(await this.text(`stories/${story}/proof`));
    const listed: Pick<StoredStory, "signOffs"> = JSON.parse(
      await this.text(`stories/${story}/sign-offs`),
    );
    const signOffs = listed.signOffs
      .map(({ id, uri, kind, revision, by, reason }) => ({ id, uri, kind, revision, by, reason }))
      .sort((a, b) => String(a.id).localeCompare(String(b.id)));
    return { text, fields, signOffs };
  }

  /** Reads the feed to its end. */
  async feed(from = ""): Promise<{ ids: string[]; cursor: string }> {
    const ids: string[] = [];
    for (let cursor = from; ; ) {
      const page = JSON.parse(await this.text(`wire?cursor=${cursor}`));
      ids.push(...page.items.map(({ id }: { id: string }) => id));
      cursor = page.cursor;
      if (!page.more) return { ids, cursor };
    }
  }
}
