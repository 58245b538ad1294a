import { randomUUID } from "node:crypto";
import { existsSync, mkdtempSync, rmSync, statfsSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { type BrowserContext, type BrowserContextOptions, chromium } from "playwright-core";
import { afterAll, afterEach, beforeEach, expect } from "vitest";
import { Cluster } from "./cluster";
import { sharedCluster } from "./shared-cluster";
import { SocksProxy } from "./socks-proxy";
import { Tab, UP_TO_DATE } from "./tab";

const provided = sharedCluster();
const launchOptions = { executablePath: process.env.CHROMIUM };
const browser = await chromium.launch(launchOptions);

export const cluster = new Cluster(provided.dir);
export const signInLink = provided.link;
export const tokenOf = (user: string) => String(provided.tokens[user]);

/** A story that is new to each test. */
export let story = "";

let machines: Machine[] = [];
let complaints: string[] = [];
let forgiven: RegExp[] = [];

const MEMORY = "/dev/shm";
let profiles: string | undefined;

/**
 * A folder for a browser's storage, in memory where there is room. On a busy disk a write can take
 * so long that the page stops the typing. A container often has only 64 MB there.
 */
export function newProfile(): string {
  const memory = existsSync(MEMORY) && statfsSync(MEMORY);
  const hasRoom = memory && memory.bavail * memory.bsize > 2 ** 30;
  profiles ??= mkdtempSync(join(hasRoom ? MEMORY : tmpdir(), "quillhouse-profiles-"));
  return join(profiles, randomUUID());
}

/** Somebody's computer: a browser with its own storage, and its own proxy to the cluster. */
export class Machine {
  private constructor(
    readonly context: BrowserContext,
    readonly proxy: SocksProxy,
  ) {
    context.setDefaultTimeout(20_000);
    context.on("weberror", (error) => complaints.push(String(error.error().stack)));
    context.on("console", (message) => {
      // A request through a cut proxy is expected to fail. Any other error, the CSP's included, is
      // a bug.
      const expected = /WebSocket connection|net::ERR_|fetching the script/.test(message.text());
      if (message.type() === "error" && !expected)
        complaints.push(`${message.text()} at ${message.location().url}`);
    });
    machines.push(this);
  }

  /** With a `profile` folder its storage outlives the browser. */
  static async start(options: BrowserContextOptions = {}, profile?: string): Promise<Machine> {
    const proxy = new SocksProxy();
    const settings = { ...options, proxy: await proxy.open() };
    if (!profile) return new Machine(await browser.newContext(settings), proxy);
    // A browser that is killed leaves its temporary files, so they go where the profile does.
    const env = { ...process.env, TMPDIR: dirname(profile) };
    const persistent = { ...launchOptions, ...settings, env };
    return new Machine(await chromium.launchPersistentContext(profile, persistent), proxy);
  }

  /** Kills every process of a browser that has a profile. */
  async crash(): Promise<void> {
    const system = await this.context.browser()?.newBrowserCDPSession();
    const processes = (await system?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
    const gone = this.context.waitForEvent("close");
    for (const { id } of processes) {
      try {
        process.kill(id, "SIGKILL");
      } catch (failure) {
        // One may have ended by itself, at the death of another.
        if ((failure as NodeJS.ErrnoException).code !== "ESRCH") throw failure;
      }
    }
    await gone;
  }

  async visit(url: string): Promise<Tab> {
    const tab = new Tab(await this.context.newPage());
    await tab.page.goto(url);
    return tab;
  }

  /** A tab that shares the editor's storage, and runs none of its code. */
  visitIcon(): Promise<Tab> {
    // Only a page can name its icon, so the browser guesses.
    forgive(/status of 404.*\/favicon\.ico$/);
    return this.visit(`${cluster.node(0).url}/icon.svg`);
  }

  async open(token?: string, node = 0): Promise<Tab> {
    const fragment = token ? `#token=${token}` : "";
    const tab = await this.visit(`${cluster.node(node).url}/stories/${story}${fragment}`);
    await tab.editor.waitFor();
    return tab;
  }
}

/** A user at a machine of their own, with this test's story open and up to date. */
export async function arrive(user: string, node = 0, options?: BrowserContextOptions) {
  const machine = await Machine.start(options);
  const tab = await machine.open(tokenOf(user), node);
  await tab.says(UP_TO_DATE);
  return Object.assign(tab, { machine, proxy: machine.proxy });
}

/** The story as the cluster has saved it. */
export async function savedText(id = story, node = 0): Promise<string> {
  const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
  const answer = await fetch(`${cluster.node(node).url}/api/stories/${id}/text`, { headers });
  return Buffer.from(await answer.arrayBuffer()).toString();
}

/** The browser logs an HTTP refusal as an error. This says that the test meant to get one. */
export function expectRefusal(status: number): void {
  expect(complaints.splice(0)).toEqual([expect.stringContaining(`status of ${status}`)]);
}

/** Allows errors of this kind in a test that must cause them. A page can log one until it is closed. */
export function forgive(kind: RegExp): void {
  forgiven.push(kind);
}

beforeEach(() => {
  story = randomUUID();
  complaints = [];
  forgiven = [];
});

/** A wait that times out does not say what the page showed instead. */
async function printPages(context: BrowserContext): Promise<void> {
  for (const page of context.pages()) {
    const shown = await page.locator("body").innerText({ timeout: 2_000 }).catch(String);
    console.error(`${page.url()} showed: ${shown.replaceAll(/\s+/g, " ").slice(-1_500)}`);
  }
}

afterEach(async ({ task }) => {
  for (const { context, proxy } of machines) {
    if (task.result?.state === "fail") await printPages(context);
    await context.close();
    proxy.close();
  }
  machines = [];
  expect(complaints.filter((each) => !forgiven.some((kind) => kind.test(each)))).toEqual([]);
});

afterAll(async () => {
  await browser.close();
  if (profiles) rmSync(profiles, { recursive: true, force: true, maxRetries: 5 });
});
