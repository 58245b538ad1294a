import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import {
  arrive,
  cluster,
  expectRefusal,
  forgive,
  Machine,
  newProfile,
  savedText,
  story,
  tokenOf,
} from "./support/fixtures";
import type { Tab } from "./support/tab";

const desk = cluster.node(0).url;
const forged = (user: string) =>
  `a.${Buffer.from(JSON.stringify({ sub: user })).toString("base64url")}.c`;
const storedToken = ({ page }: Tab) => page.evaluate(() => localStorage["quillhouse.token"]);

/** The stories that have anything at all in a user's storage. */
function storedStories({ page }: Tab, user: string): Promise<string[]> {
  return page.evaluate(async (name) => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) =>
        request.addEventListener("success", () => resolve(request.result)),
      );
    const database = await result(indexedDB.open(name));
    const store = (name: string) => database.transaction(name).objectStore(name);
    const keys = [
      ...(await result(store("heads").getAllKeys())),
      ...(await result(store("entries").getAllKeys())),
    ];
    const copies = new Map<string, string>(
      keys.map((key) => [String((key as string[])[0]), "of no story"]),
    );
    for (const { log, copy } of await result(store("logs").getAll())) copies.set(log, copy);
    database.close();
    return [...new Set(copies.values())];
  }, `quillhouse/${user}`);
}

test("a link replaces a signed-in user only if she agrees, and a false one never does", async () => {
  const ana = await arrive("ana");

  const junk = await ana.machine.visit(`${desk}/#token=${forged("ana")}`);
  await junk.page.getByText("You are still signed in as ana.").waitFor();
  expectRefusal(401);
  const planted = await ana.machine.visit(`${desk}/#token=${tokenOf("ben")}`);
  await planted.button("Stay as ana").waitFor();
  await expectNothingFromAxe(planted);
  await planted.button("Stay as ana").click();
  expect(await storedToken(ana)).toBe(tokenOf("ana"));
  await ana.type("Still mine");
  await expect.poll(savedText).toBe("Still mine");
  await ana.says("Saved");

  const wanted = await ana.machine.visit(`${desk}/#token=${tokenOf("ben")}`);
  await wanted.button("Switch to ben").click();
  await wanted.page.locator(".account").getByText("ben").waitFor();
  await expect.poll(() => storedStories(wanted, "ana")).toEqual([]);
});

test("signing out erases saved stories from every tab, and a made-up token opens nothing", async () => {
  const ana = await arrive("ana");
  await ana.type("Acme buys Zenith.");
  await ana.says("Saved");
  const home = await ana.machine.visit(desk);

  await home.button("Sign out").click();

  for (const tab of [home, ana]) await tab.page.getByText("Sign in to the desk").waitFor();
  expect(await storedStories(home, "ana")).toEqual([]);
  const refusal = ana.machine.context.waitForEvent("response", (it) => it.status() === 401);
  const thief = await ana.machine.visit(`${desk}/stories/${story}#token=${forged("ana")}`);
  await refusal;
  await thief.button("Close").click();
  await thief.page.getByText("Sign in to the desk").waitFor();
  // A story's page makes several requests before the first is refused.
  await thief.page.close();
  forgive(/status of 401/);
});

test("signing out of a desk that no longer knows her token keeps what it may have lost", async () => {
  const ana = await arrive("ana");
  await ana.type("Acme buys Zenith.");
  await ana.says("Saved");
  // A restored cluster has a new secret, so to it the old signature is a false one.
  const stale = tokenOf("ana").replace(/[^.]+$/, "A".repeat(43));
  await ana.page.evaluate((token) => localStorage.setItem("quillhouse.token", token), stale);
  await ana.page.close();
  // The home page's list would be refused too, any number of times.
  await ana.machine.context.route("**/api/**", (route) => route.abort());
  const home = await ana.machine.visit(desk);
  await home.page.getByText("The token is not one of this cluster").first().waitFor();

  await home.button("Sign out").click();

  await home.page.getByText("Sign in to the desk").waitFor();
  expect(await storedStories(home, "ana")).toEqual([story]);
});

/** Ana has a saved story, and then a sign-in goes wrong. */
async function signOutOnAnErrorPage(token: string): Promise<Tab> {
  const ana = await arrive("ana");
  await ana.type("Acme buys Zenith.");
  await ana.says("Saved");
  await ana.page.evaluate((token) => localStorage.setItem("quillhouse.token", token), token);
  await ana.page.goto(`${desk}/sign-in?state=stale`);
  await ana.button("Sign out").click();
  await ana.page.getByText("Sign in to the desk").waitFor();
  forgive(/did not begin in this tab/);
  return ana;
}

test("signing out leaves no trace of the story that she began", async () => {
  const home = await (await arrive("ana")).machine.visit(desk);
  await home.button("New story").click();
  await home.editor.fill("Acme buys Zenith.");
  await home.says("Saved");
  const id = String(new URL(home.page.url()).pathname.split("/").at(-1));
  await home.page.goto(desk);

  await home.button("Sign out").click();

  await home.page.getByText("Sign in to the desk").waitFor();
  expect(await home.page.evaluate(() => JSON.stringify(localStorage))).not.toContain(id);
});

test("signing out on an error page erases her stories too", async () => {
  const ana = await signOutOnAnErrorPage(tokenOf("ana"));

  expect(await storedStories(ana, "ana")).toEqual([]);
});

test("but not those that a desk which no longer knows her token may have lost", async () => {
  const ana = await signOutOnAnErrorPage(tokenOf("ana").replace(/[^.]+$/, "A".repeat(43)));

  expect(await storedStories(ana, "ana")).toEqual([story]);
  forgive(/status of 401/);
});

test("nor does a link that switches users erase those", async () => {
  const ana = await arrive("ana");
  await ana.type("Acme buys Zenith.");
  await ana.says("Saved");
  const stale = tokenOf("ana").replace(/[^.]+$/, "A".repeat(43));
  await ana.page.evaluate((token) => localStorage.setItem("quillhouse.token", token), stale);
  await ana.page.close();

  const bens = await ana.machine.visit(`${desk}/#token=${tokenOf("ben")}`);
  await bens.button("Switch to ben").click();

  await bens.page.locator(".account").getByText("ben").waitFor();
  expect(await storedStories(bens, "ana")).toEqual([story]);
  forgive(/status of 401/);
});

test("signing out with unsent edits asks first, and they are sent at her next sign-in", async () => {
  const ana = await arrive("ana");
  await ana.readyForOffline();
  ana.proxy.cut();
  await ana.type("Unsent");
  await ana.says("Offline, 6 edits on this laptop");
  const home = await ana.machine.visit(desk);

  await home.button("Sign out").click();
  await home.page.getByText("The desk has not received 6 edits to one story.").waitFor();
  await home.button("Stay signed in").click();
  expect(await storedToken(home)).toBe(tokenOf("ana"));
  await home.button("Sign out").click();
  await home.button("Sign out anyway").click();
  for (const tab of [home, ana]) await tab.page.getByText("Sign in to the desk").waitFor();

  const thief = await ana.machine.visit(`${desk}/stories/${story}#token=${forged("ana")}`);
  await thief.page.getByText("Sign in to the desk").waitFor();
  await thief.page.close();
  ana.proxy.mend();
  await ana.machine.visit(`${desk}/#token=${tokenOf("ana")}`);
  await expect.poll(savedText).toBe("Unsent");
});

/** Ana signs out in another tab, while only her story's tab has her last word. */
async function signOutWithEditsOnlyInMemory() {
  const ana = await arrive("ana");
  await ana.readyForOffline();
  const home = await ana.machine.visit(desk);
  await home.button("Sign out").waitFor();
  await ana.page.evaluate(() => {
    const { transaction } = IDBDatabase.prototype;
    IDBDatabase.prototype.transaction = function (this: IDBDatabase, stores, mode, options) {
      if (this.name.endsWith("/ana") && mode === "readwrite" && !("isMended" in window))
        throw new DOMException("", "QuotaExceededError");
      return transaction.call(this, stores, mode, options);
    };
  });
  ana.proxy.cut();
  await ana.type("Hers");
  await ana.says(/4 edits in this tab only$/);
  await home.button("Sign out").click();
  await home.page.getByText("Sign in to the desk").waitFor();
  await ana.page.getByRole("heading", { name: "This tab has unsent edits" }).waitFor();
  return ana;
}

test("a tab that has the only copy of edits hides them at a sign-out, and leaves once they are safe", async () => {
  const ana = await signOutWithEditsOnlyInMemory();
  expect(await ana.page.getByText("Hers", { exact: true }).isVisible()).toBe(false);
  await ana.type("A stranger");

  await ana.page.evaluate(() => void Object.assign(window, { isMended: true }));

  await ana.page.getByText("Sign in to the desk").waitFor();
  ana.proxy.mend();
  await ana.machine.visit(`${desk}/#token=${tokenOf("ana")}`);
  await expect.poll(savedText).toBe("Hers");
});

test("that tab shows them again if she signs in again", async () => {
  const ana = await signOutWithEditsOnlyInMemory();

  const later = await ana.machine.context.newPage();
  await later.goto(desk);
  await later.evaluate((token) => localStorage.setItem("quillhouse.token", token), tokenOf("ana"));

  await ana.editor.waitFor();
  await ana.shows("Hers");
});

test("a browser that crashes just after a sign-in shows her words offline", async () => {
  const profile = newProfile();
  const doomed = await Machine.start({}, profile);
  const before = await doomed.open(tokenOf("ana"));
  await before.says("Nothing written");
  await before.readyForOffline();
  doomed.proxy.cut();
  await before.type("Noon");
  await before.says("Offline, 4 edits on this laptop");

  await doomed.crash();

  const restarted = await Machine.start({}, profile);
  restarted.proxy.cut();
  const after = await restarted.visit(`${desk}/stories/${story}`);
  await after.shows("Noon");
});

test("stories that a sign-out did not get to erase go when a page is next opened", async () => {
  const ana = await arrive("ana");
  await ana.type("Acme buys Zenith.");
  await ana.says("Saved");
  await ana.page.goto(desk);
  await ana.page.evaluate(() => {
    // As in a crash, this page never erases anything.
    IDBObjectStore.prototype.delete = () => ({}) as IDBRequest<undefined>;
  });

  await ana.button("Sign out").click();

  await ana.page.getByText("Sign in to the desk").waitFor();
  await expect.poll(() => storedStories(ana, "ana")).toEqual([]);
});

test("a browser that crashes just after a sign-out comes back signed out", async () => {
  const profile = newProfile();
  const yesterday = await Machine.start({}, profile);
  await yesterday.open(tokenOf("ana"));
  await yesterday.context.close();
  const doomed = await Machine.start({}, profile);
  const before = await doomed.visit(desk);
  await before.button("Sign out").click();
  await before.page.getByText("Sign in to the desk").waitFor();

  await doomed.crash();

  const after = await (await Machine.start({}, profile)).visit(desk);
  await after.page.getByText("Sign in to the desk").waitFor();
  expect(await storedToken(after)).toBeUndefined();
});

test("a sign-out that the disk has not taken is not shown as finished", async () => {
  const ana = await arrive("ana");
  const home = await ana.machine.visit(desk);
  await ana.page.close();
  const failWrites = () => {
    const { transaction } = IDBDatabase.prototype;
    IDBDatabase.prototype.transaction = function (this: IDBDatabase, stores, mode, options) {
      if (this.name === "quillhouse.sign-in" && mode === "readwrite" && !("isMended" in window))
        throw new DOMException("The disk failed", "UnknownError");
      return transaction.call(this, stores, mode, options);
    };
  };
  await home.page.addInitScript(failWrites);
  await home.page.evaluate(failWrites);

  await home.button("Sign out").click();

  await home.page.getByRole("heading", { name: "Still signing out" }).waitFor();
  expect(await storedToken(home)).toBeUndefined();
  await home.page.evaluate(() => void Object.assign(window, { isMended: true }));
  await home.page.getByText("Sign in to the desk").waitFor({ timeout: 70_000 });
});

test("the next user finds neither the last one's search nor her story, in any tab or by Back", async () => {
  const ana = await arrive("ana");
  const home = await ana.machine.visit(`${desk}/?q=whistleblower`);
  await home.button("Sign out").waitFor();
  await home.page.goto(`${desk}/?q=merger`);
  await home.button("Sign out").click();
  await ana.page.getByText("Sign in to the desk").waitFor();

  await home.page.getByLabel("Sign-in link or token").fill(tokenOf("ben"));
  await home.press("Enter");

  const isCleanDesk = async ({ page }: Tab) => {
    expect(await page.getByRole("searchbox").inputValue()).toBe("");
    expect(page.url()).toBe(`${desk}/`);
  };
  for (const tab of [home, ana]) await isCleanDesk(tab);
  await home.page.goBack();
  await isCleanDesk(home);
});

test("Back, Forward and a reload do not follow her sign-in link again", async () => {
  const ana = await arrive("ana");
  await ana.page.goto(desk);
  await ana.button("Sign out").waitFor();
  await ana.page.goto(`${desk}/#token=${tokenOf("ana")}`);
  await ana.button("Sign out").click();
  await ana.page.getByText("Sign in to the desk").waitFor();

  for (const move of ["goBack", "goBack", "goForward", "goForward", "reload"] as const) {
    await ana.page[move]();
    await ana.page.getByText("Sign in to the desk").waitFor();
    expect([ana.page.url(), await storedToken(ana)]).toEqual([`${desk}/`, undefined]);
  }
});

test("half a comment keeps no story on the screen after a sign-out", async () => {
  const ana = await arrive("ana");
  await ana.type("The source is Vera.");
  await ana.says("Saved");
  await ana.beginComment();
  const home = await ana.machine.visit(desk);

  await home.button("Sign out").click();
  await home.button("Sign out anyway").click();

  await ana.page.getByText("Sign in to the desk").waitFor();
});

test("a sign-out asks before it drops another tab's unposted comment", async () => {
  const ana = await arrive("ana");
  await ana.type("The source is Vera.");
  await ana.says("Saved");
  await ana.beginComment();
  const home = await ana.machine.visit(desk);

  await home.button("Sign out").click();

  const signedOut = home.page.getByText("Sign in to the desk");
  const shown = await signedOut.or(home.page.locator("dialog[open]")).textContent();
  expect(shown, "unasked").toContain("comment");
  await home.button("Stay signed in").click();
  await ana.button("Comment").click();
  await ana.page.getByRole("article").getByText("Half a").waitFor();
  await ana.says("Saved");
  await home.button("Sign out").click();
  const then = await signedOut.or(home.page.locator("dialog[open]")).textContent();
  expect(then).not.toContain("comment");
});
