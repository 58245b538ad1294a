import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import {
  arrive,
  cluster,
  Machine,
  newProfile,
  savedText,
  story,
  tokenOf,
} from "./support/fixtures";
import { changeStoredHeader } from "./support/stored-header";
import type { Tab } from "./support/tab";

/** A `Rejected` reply that may not be retried. */
const EXPIRED = Buffer.from([2, 0, 7, ...Buffer.from("expired")]);

test("edits made offline outlive a reload, and merge when the network returns", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("The jury is out.");
  await ben.shows("The jury is out.");
  await ana.says("Saved");
  await ana.readyForOffline();

  ana.proxy.cut();
  await ana.type(" It is back.");
  await ana.says("Offline, 12 edits on this laptop");
  await ben.type("LONDON: ");
  await ana.page.reload();
  await ana.shows("The jury is out. It is back.");
  await ana.says("Offline, 12 edits on this laptop");
  expect(await ana.download()).toBe("The jury is out. It is back.");

  ana.proxy.mend();
  await ana.says("Saved");
  for (const tab of [ana, ben]) await tab.shows("LONDON: The jury is out. It is back.");
});

test("every field can be set offline, outlives a reload, and reaches a colleague", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.readyForOffline();
  const typed = {
    Slug: "TRIAL",
    Byline: "Ana Ruiz",
    Dateline: "LISBON",
    Embargo: "2031-05-01T06:00",
  };

  ana.proxy.cut();
  for (const [label, value] of Object.entries(typed)) await ana.page.getByLabel(label).fill(value);
  await ana.page.getByLabel("Urgency").selectOption("1");
  await ana.headline.fill("Jury returns");
  await ana.note.fill("More to come");
  await ana.says("Offline, 29 edits on this laptop");
  await ana.page.reload();
  ana.proxy.mend();

  for (const [label, value] of Object.entries({ ...typed, Urgency: "1" })) {
    await expect.poll(() => ben.page.getByLabel(label).inputValue()).toBe(value);
  }
  await ben.shows("Jury returns", ben.headline);
  await ben.shows("More to come", ben.note);
});

test("a story begun with no network is sent later, without being opened again", async () => {
  const ana = await arrive("ana");
  await ana.readyForOffline();
  ana.proxy.cut();

  await ana.page.getByRole("link", { name: "all stories" }).click();
  await ana.button("New story").click();
  await ana.editor.waitFor();
  const id = ana.page.url().split("/").at(-1);
  await ana.type("From the train");
  await ana.says(/^Offline, 14 edits/);
  await ana.page.getByRole("link", { name: "all stories" }).click();
  await ana.page.getByText("14 edits not saved yet").waitFor();

  ana.proxy.mend();
  await expect.poll(() => savedText(id)).toBe("From the train");
  await ana.page.getByText("not saved yet").waitFor({ state: "detached" });
});

test("two tabs write offline, and the one left open sends the work of both", async () => {
  const first = await arrive("ana");
  await first.readyForOffline();
  first.proxy.cut();
  const second = await first.machine.open();

  await first.type("One.");
  await second.shows("One.");
  await second.press("End");
  await second.type(" Two.");
  await first.shows("One. Two.");
  await second.page.close();

  first.proxy.mend();
  await first.says("Saved");
  expect(await savedText()).toBe("One. Two.");
});

test("a crash of the whole browser loses nothing that was said to be on this laptop", async () => {
  const profile = newProfile();
  const doomed = await Machine.start({}, profile);
  const before = await doomed.open(tokenOf("ana"));
  await before.says("Nothing written");
  doomed.proxy.cut();
  await before.type("Verdict at noon");
  await before.says("Offline, 15 edits on this laptop");

  await doomed.crash();

  const after = await (await Machine.start({}, profile)).open(tokenOf("ana"));
  await after.shows("Verdict at noon");
  await after.says("Saved");
  expect(await savedText()).toBe("Verdict at noon");
});

test("a token that expires on the train loses nothing", async () => {
  const machine = await Machine.start();
  // A link is refused once it has expired, so this one lasts as long as a page may take to open.
  const [brief] = cluster.tokens(["ana"], "--role", "editor", "--valid-for", "20s");
  const expired = sleep(20_000);
  const ana = await machine.open(brief);
  await ana.says("Nothing written");
  await expired;
  await ana.says(/^Signed out/);
  await ana.type("Still here");
  await ana.says("Signed out, 10 edits on this laptop");
  await ana.page.reload();
  await ana.shows("Still here");
  await ana.says("Signed out, 10 edits on this laptop");

  await ana.button("Sign in again").click();
  await ana.page.getByLabel("Sign-in link or token").fill(tokenOf("ana"));
  await ana.press("Enter");

  await ana.says("Saved");
  expect(await savedText()).toBe("Still here");
});

test("when storage is full the page says so, and the work can be downloaded", async () => {
  const machine = await Machine.start({}, newProfile());
  const blank = await machine.visit("about:blank");
  const browser = await machine.context.newCDPSession(blank.page);
  const origin = cluster.node(0).url;
  await browser.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 100_000 });
  const ana = await machine.open(tokenOf("ana"));
  machine.proxy.cut();

  const notes = Array.from({ length: 20_000 }, () => crypto.randomUUID()).join("\n");
  await ana.paste(notes);

  await ana.page.getByRole("alert").getByText("cannot store your edits").waitFor();
  await ana.says(/in this tab only$/);
  expect(await ana.download()).toBe(notes);
});

/** Ana's other tab is stopped by a dialog in the turn of a key. She types on in this one, offline. */
async function typeBesideAStoppedTab(dialog: "leave" | "alert"): Promise<void> {
  const ana = await arrive("ana");
  await ana.readyForOffline();
  const other = await ana.machine.visit(`${cluster.node(0).url}/stories/${story}-other`);
  await other.says("Nothing written");
  await other.type("x");
  await other.says("Saved");
  ana.proxy.cut();
  // By now it has recorded the acknowledgement, and has nothing left to write.
  await sleep(3_000);
  const stopped = other.page.waitForEvent("dialog");
  const stopping = other.page.evaluate(async (dialog) => {
    document.execCommand("insertText", false, "q");
    for (let promises = 0; promises < 100; promises++) await Promise.resolve();
    if (dialog === "leave") location.assign("/");
    else alert("Stopped");
  }, dialog);
  const prompt = await stopped;
  try {
    await ana.page.bringToFront();
    await ana.type("Not guilty");
    // A write that does not end is given up after 5 s.
    await expect
      .poll(() => ana.page.locator(".save-state").textContent(), { message: "her keys" })
      .toMatch(/10 edits/);
    expect(await ana.page.locator(".save-state").textContent(), "where her keys are").toBe(
      "Offline, 10 edits on this laptop",
    );
  } finally {
    await prompt.dismiss();
    await stopping;
  }
  await other.says("Offline, 1 edit on this laptop");
}

test("a tab that asks whether to leave does not keep another from storing", () =>
  typeBesideAStoppedTab("leave"));

test("nor does one that stops without warning", () => typeBesideAStoppedTab("alert"));

/** Ana has saved "He is ", and is offline. */
async function withLockedStorage({ hasSurvivor = false } = {}) {
  const profile = newProfile();
  const doomed = await Machine.start({}, profile);
  const before = await doomed.open(tokenOf("ana"));
  await before.type("He is ");
  await before.says("Saved");
  const survivor = hasSurvivor ? await doomed.open() : undefined;
  await survivor?.says("Saved");
  const other = await doomed.visitIcon();
  doomed.proxy.cut();
  // It holds the lock on storage, as only a process that is stopped inside a call can.
  await other.page.evaluate(async () => {
    const opening = indexedDB.open("quillhouse/ana");
    await new Promise((resolve) => opening.addEventListener("success", resolve));
    const notes = opening.result.transaction("notes", "readwrite").objectStore("notes");
    await new Promise<void>((resolve) => {
      const ask = () => {
        notes.get("").onsuccess = () => {
          resolve();
          ask();
        };
      };
      ask();
    });
  });
  await before.page.bringToFront();
  return { profile, doomed, before, other, survivor };
}

test("keys that are typed offline beside a tab that has stopped mid-write outlive a crash", async () => {
  const { profile, doomed, before } = await withLockedStorage();
  // The page's own timers fire in order, so it has had 250 ms however slow the machine is.
  await before.page.evaluate(async () => {
    for (const words of ["not", " guilty"]) {
      document.execCommand("insertText", false, words);
      await Promise.resolve();
      await new Promise((resolve) => setTimeout(resolve, 250));
      const name = "quillhouse.spare/ana";
      if (!(await indexedDB.databases()).some((it) => it.name === name)) continue;
      // A read waits for the writes that have begun.
      const opening = indexedDB.open(name);
      await new Promise((resolve) => opening.addEventListener("success", resolve));
      const reading = opening.result.transaction("writes").objectStore("writes").count();
      await new Promise((resolve) => reading.addEventListener("success", resolve));
      document.querySelector<HTMLDialogElement>("dialog[open]")?.close();
    }
  });

  await doomed.crash();

  const after = await (await Machine.start({}, profile)).open(tokenOf("ana"));
  await after.shows("He is not guilty");
  await expect.poll(() => savedText()).toBe("He is not guilty");
});

/** Types in one go, and waits until that is in a spare write. */
async function typeUnderLock({ page }: Tab, words: string): Promise<void> {
  await page.keyboard.insertText(words);
  const spareWrites = async () => {
    const name = "quillhouse.spare/ana";
    if (!(await indexedDB.databases()).some((it) => it.name === name)) return [];
    const opening = indexedDB.open(name);
    await new Promise((resolve) => opening.addEventListener("success", resolve));
    const reading = opening.result.transaction("writes").objectStore("writes").getAll();
    await new Promise((resolve) => reading.addEventListener("success", resolve));
    return reading.result.map(({ header }) => header.opening);
  };
  await expect.poll(async () => String(await page.evaluate(spareWrites))).toContain(words);
}

test("so do the keys of a story that was opened meanwhile", async () => {
  const { profile, doomed } = await withLockedStorage();
  doomed.proxy.mend();
  const late = await doomed.open();
  await late.shows("He is ");
  doomed.proxy.cut();
  await late.editor.press("ControlOrMeta+End");
  await typeUnderLock(late, "not guilty");

  await doomed.crash();

  const after = await (await Machine.start({}, profile)).open(tokenOf("ana"));
  await after.shows("He is not guilty");
  await expect.poll(() => savedText()).toBe("He is not guilty");
});

test("keys that a crash left apart from a log that was then replaced are offered, and keep the story from being Saved", async () => {
  const { profile, doomed, before } = await withLockedStorage();
  await typeUnderLock(before, "not guilty");
  await doomed.crash();
  const machine = await Machine.start({}, profile);
  await changeStoredHeader((await machine.visitIcon()).page, story, { timesSetAside: 1 });

  const after = await machine.open(tokenOf("ana"));

  await after.page.getByText("Your last edits in another tab may be missing").waitFor();
  await after.says("Another tab’s edits are missing here");
  expect(await after.download("Download them")).toContain("He is not guilty");
  await after.button("Remove them…").click();
  await after.button("Remove them").click();
  await after.says("Saved");
  expect(await after.page.getByRole("alert").allTextContents()).toEqual([]);
});

test("an unposted comment outlives a crash and a sign-out, until its writer discards it", async () => {
  const profile = newProfile();
  const doomed = await Machine.start({}, profile);
  const before = await doomed.open(tokenOf("ana"));
  await before.type("The source is Vera.");
  await before.says("Saved");
  await before.beginComment();
  await expect.poll(() => storedDrafts(before)).toEqual(["Half a"]);
  await doomed.crash();
  const machine = await Machine.start({}, profile);
  const home = await machine.visit(`${cluster.node(0).url}/#token=${tokenOf("ana")}`);
  await home.button("Sign out").click();
  await home.button("Sign out anyway").click();
  await home.page.getByText("Sign in to the desk").waitFor();
  await home.page.close();

  const after = await machine.open(tokenOf("ana"));

  await after.page.getByRole("status").getByText("Half a").waitFor();
  await after.button("Discard it").click();
  await expect.poll(() => storedDrafts(after)).toEqual([]);
});

function storedDrafts({ page }: Tab): Promise<string[]> {
  return page.evaluate(async () => {
    const name = "quillhouse.drafts/ana";
    if (!(await indexedDB.databases()).some((it) => it.name === name)) return [];
    const opening = indexedDB.open(name);
    await new Promise((resolve) => opening.addEventListener("success", resolve));
    const reading = opening.result.transaction("drafts").objectStore("drafts").getAll();
    await new Promise((resolve) => reading.addEventListener("success", resolve));
    return reading.result.map(({ text }) => text);
  });
}

test("a tab that stays open sends the keys of one that died meanwhile", async () => {
  const { doomed, before, other, survivor } = await withLockedStorage({ hasSurvivor: true });
  await typeUnderLock(before, "not guilty");
  await before.page.close();

  await other.page.close();
  doomed.proxy.mend();

  await survivor?.shows("He is not guilty");
  await expect.poll(() => savedText()).toBe("He is not guilty");
});

test("typing stops while storage is held up, goes on only at a click, and then outlives a crash", async () => {
  const { profile, doomed, before, other } = await withLockedStorage();
  // In one go, so that the typing is not stopped in mid-word.
  await before.page.keyboard.insertText("not");
  await before.page.getByRole("alertdialog").waitFor();
  await expectNothingFromAxe(before);
  await other.page.close();
  await before.says("Offline, 3 edits on this laptop");
  await before.type(" at all\n");
  await before.button("Go on typing").click();
  await before.shows("He is not");
  // The editor puts its caret back in a timer, just after it gets the focus.
  await before.page.locator(".cm-focused").waitFor();
  await before.type(" guilty");
  await before.says("Offline, 10 edits on this laptop");

  await doomed.crash();

  const after = await (await Machine.start({}, profile)).open(tokenOf("ana"));
  await after.shows("He is not guilty");
  await expect.poll(() => savedText()).toBe("He is not guilty");
});

test("a long text that is pasted offline is there after a reload", async () => {
  const ana = await arrive("ana");
  await ana.readyForOffline();
  ana.proxy.cut();
  const text = Array.from({ length: 40_000 }, (_, row) => `Ward ${row * 7919}\n`).join("");
  await ana.paste(text);
  await ana.says("Offline, 585,964 edits on this laptop");

  await ana.page.reload();

  await ana.editor.getByText("Ward").first().waitFor();
  ana.proxy.mend();
  await expect.poll(async () => (await savedText()) === text).toBe(true);
});

test("a tab that cannot read storage never says Saved, and sends what was there once it can", async () => {
  const before = await arrive("ana");
  await before.type("He is ");
  await before.says("Saved");
  const frozen = await before.machine.visitIcon();
  before.proxy.cut();
  await before.type("not guilty");
  await before.says("Offline, 10 edits on this laptop");
  await before.page.close();
  before.proxy.mend();
  // Like a frozen tab of release 0.1.0, it keeps a database open in format 1, and so blocks the upgrade.
  const database = await frozen.page.evaluateHandle(async () => {
    // A slow write may have made it already.
    indexedDB.deleteDatabase("quillhouse.spare/ana");
    const opening = indexedDB.open("quillhouse.spare/ana", 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore("writes");
    await new Promise((resolve) => opening.addEventListener("success", resolve));
    return opening.result;
  });

  const ana = await before.machine.open(tokenOf("ana"));

  await ana.shows("He is ");
  await ana.says("Edits may be missing: this laptop’s copy cannot be read");
  await database.evaluate((it) => it.close());
  await ana.says("Saved");
  expect(await savedText()).toBe("He is not guilty");
  expect(await ana.page.getByRole("alert").allTextContents()).toEqual([]);
});

test("with no storage at all the page says so, and edits still reach the desk", async () => {
  const machine = await Machine.start();
  await machine.context.addInitScript(() => {
    IDBFactory.prototype.open = () => {
      throw new DOMException("the disk has failed", "UnknownError");
    };
  });
  const ana = await machine.open(tokenOf("ana"));
  await ana.page.getByRole("alert").getByText("The disk has failed.").waitFor();

  await ana.type("Polls close");

  await expect.poll(() => savedText()).toBe("Polls close");
  await ana.says("At the desk, but not on this laptop");
});

test("with no storage, a user whose token expires is not told that this laptop has her edits", async () => {
  const machine = await Machine.start();
  await machine.context.addInitScript(() => {
    IDBFactory.prototype.open = () => {
      throw new DOMException("the disk has failed", "UnknownError");
    };
  });
  let isExpired = true;
  await machine.context.routeWebSocket(/\/sync\//, (socket) => {
    if (isExpired) socket.onMessage(() => socket.send(EXPIRED));
    else socket.connectToServer();
  });
  const ana = await machine.open(tokenOf("ana"));

  await ana.type("Polls close");

  await ana.says("Signed out, 11 edits in this tab only");
  const notices = await ana.page.getByRole("alert").allTextContents();
  expect(notices.join()).toContain("You are signed out.");
  expect(notices.join()).not.toContain("on this laptop");
  isExpired = false;
  await ana.button("Sign in again").click();
  await ana.page
    .getByLabel("Sign-in link or token")
    .fill(cluster.tokens(["ana"], "--role", "editor").join());
  await ana.press("Enter");
  await expect.poll(() => savedText()).toBe("Polls close");
});

test("a story that cannot be fetched is not passed off as an empty one", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.readyForOffline();
  ana.proxy.cut();
  const address = `${cluster.node(0).url}/stories/${story}.other`;
  await ben.page.goto(`${address}#token=${tokenOf("ben")}`);
  await ben.editor.waitFor();
  await ben.type("Written already");

  await ana.page.goto(address);
  const warning = ana.page.getByText("not on this laptop yet");
  await warning.waitFor();

  ana.proxy.mend();
  await ana.shows("Written already");
  await warning.waitFor({ state: "detached" });
});

test("a long catch-up shows its progress, and typing goes on meanwhile", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("Results:");
  await ben.shows("Results:");
  ana.proxy.cut();
  const results = Array.from({ length: 15_000 }, () => `\n${crypto.randomUUID()}`).join("");
  await ben.press("End");
  await ben.paste(results);
  await ben.says("Saved");
  const network = await ana.machine.context.newCDPSession(ana.page);
  const train = { offline: false, latency: 0, downloadThroughput: 60_000, uploadThroughput: -1 };
  await network.send("Network.enable");
  await network.send("Network.emulateNetworkConditions", train);

  ana.proxy.mend();
  await ana.page.getByRole("progressbar").waitFor();
  await ana.type(" so far");

  await ana.editor.getByText("Results: so far").waitFor();
  expect(await ana.page.getByRole("progressbar").isVisible()).toBe(true);
  await network.send("Network.emulateNetworkConditions", { ...train, downloadThroughput: -1 });
  await ana.says("Saved");
  expect((await ana.download()) === `Results: so far${results}`).toBe(true);
});

test("Replace all and its undo, cut off on their way up, each reach a colleague whole", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  const word = () => Math.random().toString(36).slice(2, 8);
  const draft = Array.from({ length: 20_000 }, () => `${word()} not guilty.`).join("\n");
  await ana.paste(draft);
  await ana.says("Saved");
  await ben.page.getByText("60,000 words").waitFor();
  const arrivesWhole = async (action: () => Promise<void>, before: string, after: string) => {
    ana.proxy.bytesLeft = 5_000;
    await action();
    await ana.says(/^Offline/);
    expect((await ben.download()) === before).toBe(true);
    expect((await savedText()) === before).toBe(true);

    ana.proxy.mend();
    for (let seen = before; seen !== after; ) {
      // Chromium drops downloads that come too fast.
      await ben.page.waitForTimeout(200);
      seen = await ben.download();
      expect([before, after].includes(seen)).toBe(true);
    }
    await ana.says("Saved");
  };
  const replaced = draft.replaceAll("not guilty", "cleared");
  await ana.press("ControlOrMeta+f");
  await ana.type("not guilty");
  await ana.page.getByRole("textbox", { name: "Replace" }).fill("cleared");

  await arrivesWhole(() => ana.button("Replace all").click(), draft, replaced);
  await arrivesWhole(() => ana.editor.press("ControlOrMeta+z"), replaced, draft);
});

test("a paste over a selection that is cut off on its way up changes nothing, until all has come", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("He is not guilty.");
  await ana.says("Saved");
  const letter = () => String.fromCharCode(0x4e00 + Math.random() * 0x4000);
  const paste = Array.from({ length: 2_000 }, () =>
    Array.from({ length: 100 }, letter).join(""),
  ).join("\n");
  await ana.select("not ");

  ana.proxy.bytesLeft = 200_000;
  await ana.paste(paste);
  await ana.says(/^Offline/);
  await ben.caretAfter("guilty.");
  await ben.type(" Ends");
  await ben.says("Saved");
  await ben.shows("He is not guilty. Ends");
  expect(await savedText()).toBe("He is not guilty. Ends");

  ana.proxy.mend();
  await ana.says("Saved");
  expect((await savedText()) === `He is ${paste}guilty. Ends`).toBe(true);
  await expect.poll(() => ben.text()).not.toContain("not");
});
