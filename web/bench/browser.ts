/**
 * The browser's half of `quillhouse bench browser`: a real Chromium with a profile on disk, told
 * what to do by one line on stdin at a time. Each is answered by one line of JSON.
 *
 *     open URL        milliseconds until the text is up to date, painted and ready for a key
 *     type KEYS SEED  for each key, the milliseconds from when it was due to the frame that has it
 *     watch           nothing, but the page's count of words is noted from then on
 *     shown           the milliseconds from `watch` until the page showed the backlogs that came since
 *     text            the story, once the page says that it is saved
 *
 * What the page logs goes to stderr. Some of Playwright's calls wait for ever on a page that hangs,
 * so the caller bounds each request, and kills this process and its browser if it gets no answer.
 */
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { type BrowserContext, chromium, type Page } from "playwright-core";

const KEYS_A_SECOND = 10;
const SENTENCE = "the count goes on in the north ";

interface Probe {
  openedMillis?: number;
  keyToPaintMillis: number[];
  /** Each figure that the page has given for the story's words. */
  wordCounts: { epochMillis: number; words: number }[];
}
declare const probe: Probe;

/** Runs in the page, before the page's own script. */
function installProbe(): void {
  const probe: Probe = { keyToPaintMillis: [], wordCounts: [] };
  Object.assign(window, { probe });
  // A task posted from an animation frame runs once that frame has been laid out and painted.
  const afterPaint = (then: () => void) =>
    requestAnimationFrame(() => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = then;
      port2.postMessage(null);
    });
  const watchOpening = () => {
    const saved = document.querySelector(".save-state")?.textContent === "Saved";
    if (saved && document.activeElement?.shadowRoot) probe.openedMillis = performance.now();
    else afterPaint(watchOpening);
  };
  afterPaint(watchOpening);
  let dueMillis = 0;
  addEventListener("keydown", (event) => {
    dueMillis = event.timeStamp;
  });
  addEventListener("input", () => {
    const due = dueMillis;
    afterPaint(() => probe.keyToPaintMillis.push(performance.now() - due));
  });
}

/** Leaves the caret in the middle of the story. */
async function open(page: Page, url: string): Promise<object> {
  await page.goto("about:blank");
  await page.goto(url);
  await page.waitForFunction(() => probe.openedMillis, undefined, { polling: 100 });
  await page
    .locator(".cm-scroller")
    .first()
    .evaluate((scroller) => {
      scroller.scrollTop = scroller.scrollHeight / 2;
    });
  await sleep(500);
  await page.mouse.click(640, 400);
  return { millis: await page.evaluate(() => probe.openedMillis) };
}

/** Open loop: a key is sent when it is due and carries that time, however late the last one is. */
async function type(page: Page, keys: number, seed: number): Promise<object> {
  const wordsBefore = await figureIn(page.getByRole("contentinfo").textContent());
  await page.evaluate(() => probe.keyToPaintMillis.splice(0));
  const keyboard = await page.context().newCDPSession(page);
  const clock = () => performance.timeOrigin + performance.now();
  const start = clock() + 200;
  const sent: Promise<unknown>[] = [];
  const lateMillis: number[] = [];
  for (let key = 0; key < keys; key++) {
    // The golden ratio spreads the keys evenly over the phases of a frame.
    const due = start + ((key + (((key + seed) * 0.618034) % 1)) * 1000) / KEYS_A_SECOND;
    await sleep(Math.ceil(due - clock()));
    lateMillis.push(Math.max(0, clock() - due));
    const text = SENTENCE[key % SENTENCE.length];
    const event = { key: text, timestamp: due / 1000 };
    sent.push(keyboard.send("Input.dispatchKeyEvent", { ...event, type: "keyDown", text }));
    sent.push(keyboard.send("Input.dispatchKeyEvent", { ...event, type: "keyUp" }));
  }
  await Promise.all(sent);
  await page.waitForFunction((keys) => probe.keyToPaintMillis.length === keys, keys);
  const millis = await page.evaluate(() => probe.keyToPaintMillis);
  const words = (await figureIn(page.getByRole("contentinfo").textContent())) - wordsBefore;
  const people = await figureIn(page.locator(".faces").getAttribute("title"));
  return { millis, lateMillis, words, people };
}

/** Notes the page's count of words from now on. */
async function watchWords(page: Page): Promise<object> {
  await page.getByRole("contentinfo").evaluate((footer) => {
    const note = () => {
      const words = Number(/\d+/.exec(footer.textContent.replaceAll(",", ""))?.[0]);
      probe.wordCounts.push({ epochMillis: Date.now(), words });
    };
    note();
    new MutationObserver(note).observe(footer, {
      subtree: true,
      childList: true,
      characterData: true,
    });
  });
  return {};
}

/** Colleagues go on typing, so a backlog's end is taken to be the count's last jump, or else nine tenths of its rise. */
async function shown(page: Page): Promise<object> {
  const counts = await page.evaluate(() => probe.wordCounts);
  const [first] = counts;
  if (!first) throw new Error("the words were not watched");
  const rise = (counts.at(-1)?.words ?? 0) - first.words;
  const end = counts.findLast(({ words }, index) => {
    const before = counts[index - 1]?.words ?? words;
    return words - before > rise / 100 || before - first.words < 0.9 * rise;
  });
  return { millis: (end ?? first).epochMillis - first.epochMillis };
}

async function figureIn(text: Promise<string | null>): Promise<number> {
  return Number(/\d+/.exec(String(await text).replaceAll(",", ""))?.[0]);
}

async function savedText(page: Page): Promise<object> {
  await page.locator('.save-state[data-kind="saved"]').waitFor();
  for (const alert of await page.getByRole("alert").allTextContents())
    console.error(`alert: ${alert}`);
  // A notice may have the same button.
  const button = page.getByRole("button", { name: "Download a copy" }).first();
  const [file] = await Promise.all([page.waitForEvent("download"), button.click()]);
  return { text: readFileSync(await file.path(), "utf8") };
}

async function serveCommands(browser: BrowserContext): Promise<void> {
  browser.on("weberror", (error) => console.error(error.error()));
  await browser.addInitScript(installProbe);
  const page = await browser.newPage();
  page.on("console", (message) => console.error(`page: ${message.text()}`));
  page.on("crash", () => console.error("the page has crashed"));
  for await (const line of createInterface(process.stdin)) {
    const [action, first = "", second = ""] = line.split(" ");
    const actions: Record<string, () => Promise<object>> = {
      open: () => open(page, first),
      type: () => type(page, Number(first), Number(second)),
      watch: () => watchWords(page),
      shown: () => shown(page),
      text: () => savedText(page),
    };
    console.log(JSON.stringify(await actions[String(action)]?.()));
  }
}

const profile = mkdtempSync(join(tmpdir(), "quillhouse-chromium-"));
const browser = await chromium.launchPersistentContext(profile, {
  executablePath: process.env.CHROMIUM,
  viewport: { width: 1280, height: 800 },
});
try {
  await serveCommands(browser);
} finally {
  await browser.close();
  rmSync(profile, { recursive: true, force: true });
}
