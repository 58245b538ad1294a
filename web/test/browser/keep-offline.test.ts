import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, cluster, Machine, story, tokenOf } from "./support/fixtures";

test("a reporter's own stories, and one that they keep, can be read offline though they were never opened", async () => {
  const [token = ""] = cluster.tokens([`court-${story}`], "--role", "reporter");
  const { url } = cluster.node(0);
  const word = `w${story.replaceAll("-", "")}`;
  for (const [name, writer] of Object.entries({
    own: token,
    kept: tokenOf("ana"),
    other: tokenOf("ana"),
  })) {
    const headers = { Authorization: `Bearer ${writer}` };
    await fetch(`${url}/api/stories/${name}-${story}/text`, {
      method: "PUT",
      headers,
      body: `${name} ${word}`,
    });
  }
  const listed = () =>
    fetch(`${url}/api/stories?mine=true&limit=30`, {
      headers: { Authorization: `Bearer ${token}` },
    });
  await expect.poll(async () => (await (await listed()).json()).stories).toHaveLength(1);
  const machine = await Machine.start();
  const desk = await machine.visit(`${url}/#token=${token}`);
  await desk.page.getByRole("searchbox").fill(word);
  const keep = (name: string) => desk.page.locator(`.keep[data-story="${name}-${story}"]`);

  await keep("kept").click();

  for (const name of ["own", "kept"])
    await expect.poll(() => keep(name).getAttribute("title")).toContain("Copy from");
  expect(await keep("other").getAttribute("title")).toContain("not been fetched");
  await expectNothingFromAxe(desk);
  await desk.button("On this laptop").click();
  await keep("other").waitFor({ state: "detached" });
  for (const name of ["own", "kept"]) await keep(name).waitFor();
  await desk.readyForOffline();
  machine.proxy.cut();
  for (const name of ["own", "kept"]) {
    await desk.page.goto(`${url}/stories/${name}-${story}`);
    await desk.shows(`${name} ${word}`);
  }
});

test("a laptop that wakes on a silent line does not call its old copy fresh", async () => {
  const machine = await Machine.start();
  await machine.context.addInitScript(() => {
    const [{ send }, { now }] = [WebSocket.prototype, Date];
    let sleptMillis = 0;
    Date.now = () => now() + sleptMillis;
    WebSocket.prototype.send = function (message) {
      if (sleptMillis === 0) send.call(this, message);
    };
    // It wakes with the key, so it has had no time to miss its node.
    addEventListener(
      "keydown",
      ({ key }) => {
        if (key === "!") sleptMillis = 3 * 3_600_000;
      },
      true,
    );
  });
  await (await arrive("ben")).type("Dead: 12");
  const ana = await machine.open(tokenOf("ana"));
  const dated = () => ana.page.locator(".keep").getAttribute("title");
  await expect.poll(dated).toContain("Copy from");
  await ana.editor.focus();
  const before = await dated();

  await ana.type("!");

  await ana.says(/Offline/);
  expect(await dated()).toBe(before);
});

test("a copy is stored before the list says that there is one", async () => {
  const { url } = cluster.node(0);
  const headers = { Authorization: `Bearer ${tokenOf("ben")}` };
  await fetch(`${url}/api/stories/${story}/text`, { method: "PUT", headers, body: "Guilty." });
  const desk = await (await Machine.start()).visit(`${url}/#token=${tokenOf("ana")}`);
  await desk.page.getByRole("searchbox").fill(story);
  const events = await desk.page.evaluateHandle((id) => {
    const events: string[] = [];
    const { add } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.add = function (...call) {
      if (call[0]?.header?.id === id)
        this.transaction.addEventListener("complete", () => events.push("stored"), true);
      return add.apply(this, call);
    };
    const { setItem } = Storage.prototype;
    Storage.prototype.setItem = function (name, value) {
      if (new RegExp(`${id}[^}]*checkedMillis`).test(value)) events.push("dated");
      setItem.call(this, name, value);
    };
    return events;
  }, story);
  const keep = desk.page.locator(`.keep[data-story="${story}"]`);

  await keep.click();

  await expect.poll(() => keep.getAttribute("title")).toContain("Copy from");
  expect((await events.jsonValue())[0]).toBe("stored");
});
