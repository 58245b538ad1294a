import { expect, onTestFinished, test } from "vitest";
import { RequestTag } from "../../src/laptop/protocol/request";
import { arrive, cluster, forgive, Machine, savedText, story, tokenOf } from "./support/fixtures";

const portOf = (node: number) => Number(new URL(cluster.node(node).url).port);

test("a node that goes silent behind a load balancer is left for another", async () => {
  const machine = await Machine.start();
  let backend = 1;
  // Only one address can be reached, and nodes behind it take its connections in turn.
  machine.proxy.route = (port) => (port === portOf(0) ? portOf(backend) : undefined);
  const ana = await machine.open(tokenOf("ana"));
  await ana.type("Markets ");
  await ana.says("Saved");
  await ana.readyForOffline();

  machine.proxy.route = (port) => (port === portOf(0) ? portOf(backend++ % 3) : undefined);
  cluster.signal(cluster.node(1), "SIGSTOP");
  onTestFinished(() => cluster.signal(cluster.node(1), "SIGCONT"));
  await ana.type("fall");

  await ana.says("Saved");
  expect(await savedText()).toBe("Markets fall");
});

test("a reader whose node is paused goes on reading from her standby, without a new socket", async () => {
  const ben = await arrive("ben", 0);
  const machine = await Machine.start();
  const ana = await machine.visit("about:blank");
  const watched = new Promise<void>((resolve) => {
    ana.page.on("websocket", (socket) =>
      socket.on("framesent", ({ payload }) => payload[0] === RequestTag.WATCH && resolve()),
    );
  });
  await ana.page.goto(`${cluster.node(1).url}/stories/${story}#token=${tokenOf("ana")}`);
  await watched;
  await ana.editor.waitFor();
  const footer = (await ana.page.getByRole("contentinfo").textContent()) ?? "";
  const paused = [0, 1, 2].map((i) => cluster.node(i)).find(({ name }) => footer.includes(name));
  if (!paused) throw new Error(`no node is named in "${footer}"`);

  machine.proxy.route = () => undefined;
  cluster.signal(paused, "SIGSTOP");
  onTestFinished(() => cluster.signal(paused, "SIGCONT"));
  await ben.type("Markets fall");

  await ana.shows("Markets fall");
});

test("a node killed in mid-word costs no letter", async () => {
  const doomed = cluster.node(2);
  const machine = await Machine.start();
  // Until the kill no other node can be reached, so she is not steered away from this one.
  machine.proxy.route = (port) => (port === portOf(2) ? port : undefined);
  const [ana, ben] = await Promise.all([machine.open(tokenOf("ana"), 2), arrive("ben", 0)]);
  await ana.says("Nothing written");
  expect(await ana.page.getByRole("contentinfo").textContent()).toContain(`· ${doomed.name}`);

  await ana.type("The minister has resi", 10);
  cluster.signal(doomed, "SIGKILL");
  machine.proxy.route = (port) => port;
  onTestFinished(() => cluster.restart(doomed), 100_000);
  await ana.type("gned tonight.", 10);

  await ana.says("Saved");
  await ben.shows("The minister has resigned tonight.");
  expect(await savedText()).toBe("The minister has resigned tonight.");
});

test("sign-offs, the desk and search outlive the node that served the page", async () => {
  const doomed = cluster.node(1);
  const ana = await arrive("ana", 1);
  const word = `zeppelin${story.slice(0, 8)}`;
  await ana.type(`A ${word} has landed.`);
  await ana.says("Saved");
  await ana.readyForOffline();
  cluster.signal(doomed, "SIGKILL");
  onTestFinished(() => cluster.restart(doomed), 100_000);

  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").click();
  await ana.page.getByRole("heading", { name: "Released" }).waitFor();

  await ana.page.goto(doomed.url);
  await ana.page.getByRole("searchbox").fill(word);
  await ana.page.locator(`a[href*="${story}"]`).locator("mark").waitFor();
});

test("a long outage causes few failed WebSockets, after which Chromium would delay the next", async () => {
  const ana = await arrive("ana");
  await ana.readyForOffline();
  const tries = { sockets: 0, probes: 0 };
  ana.page.on("websocket", () => tries.sockets++);
  ana.page.on("requestfailed", () => tries.probes++);

  ana.proxy.cut();
  await ana.type("Markets");
  await expect.poll(() => tries.probes).toBeGreaterThan(8);
  expect(tries.sockets).toBeLessThan(8);

  // The page's own node stays unreachable, so the readiness probe that succeeds is cross-origin.
  ana.proxy.route = (port) => (port === portOf(0) ? undefined : port);
  ana.proxy.mend();
  await ana.says("Saved");
  expect(await savedText()).toBe("Markets");
});

test("other sites' cookies do not stop saving, and past the limit the page names them", async () => {
  forgive(/431/);
  const ana = await arrive("ana");
  await ana.readyForOffline();
  const redialWithCookies = async (count: number) => {
    await ana.page.evaluate((count) => {
      for (let i = 0; i < count; i++) void cookieStore.set(`intranet${i}`, "a".repeat(3_000));
    }, count);
    await expect.poll(() => ana.page.context().cookies()).toHaveLength(count);
    ana.proxy.cut();
    ana.proxy.mend();
  };

  await redialWithCookies(10);
  await ana.type("Markets");
  await ana.says("Saved");

  await redialWithCookies(12);
  await ana.type(" fall");
  await ana.page.getByText("more cookies than it can take").waitFor();
  await ana.page.context().clearCookies();
  await ana.says("Saved");
  expect(await savedText()).toBe("Markets fall");
});
