import { expect, test } from "vitest";
import {
  arrive,
  cluster,
  expectRefusal,
  forgive,
  Machine,
  savedText,
  story,
  tokenOf,
} from "./support/fixtures";

const ONLY_PROTOCOLS_8_TO_9 = Buffer.of(31, 8, 9);

test("a tab that is too old for the desk says so, and keeps its edits for the new editor", async () => {
  const machine = await Machine.start();
  // The test gives the answer of a node of a far later release, until the page has reloaded.
  let isTooOld = true;
  await machine.context.routeWebSocket(/\/sync\//, (socket) => {
    if (isTooOld) socket.onMessage(() => socket.send(ONLY_PROTOCOLS_8_TO_9));
    else socket.connectToServer();
  });
  const ana = await machine.open(tokenOf("ana"));
  await ana.page.getByRole("alert").getByText("this tab is too old").waitFor();
  await ana.editor.focus();
  await ana.type("Typed in the old editor");
  await ana.says(/ 23 edits on this laptop/);

  ana.page.once("framenavigated", () => {
    isTooOld = false;
  });
  await ana.button("Load the new editor").click();

  await ana.says("Saved");
  expect(await savedText()).toBe("Typed in the old editor");
});

test("a browser that is given another release's page during an upgrade does not keep it", async () => {
  const machine = await Machine.start();
  let wasMisled = false;
  const isThePage = ({ pathname }: URL) => pathname === "/";
  await machine.context.route(isThePage, async (route) => {
    const page = await (await fetch(route.request().url())).text();
    const body = page.replace(/assets\/page-[^"]+\.js/, "assets/page-older.js");
    await route.fulfill({ contentType: "text/html", body });
    wasMisled = true;
  });
  const ana = await machine.open(tokenOf("ana"));
  await expect.poll(() => wasMisled).toBe(true);
  const isInstalling = async () =>
    Boolean((await navigator.serviceWorker.getRegistration())?.installing);
  await expect.poll(() => ana.page.evaluate(isInstalling)).toBe(false);

  await machine.context.unroute(isThePage);
  await ana.page.reload();

  await ana.editor.waitFor();
  await ana.readyForOffline();
  machine.proxy.cut();
  await ana.page.reload();
  await ana.editor.waitFor();
});

test.each(["js", "css"])(
  "a first visit whose page names another release's %s file loads itself again",
  async (kind) => {
    const machine = await Machine.start();
    const url = `${cluster.node(0).url}/stories/${story}`;
    const answer = await fetch(url);
    const file = new RegExp(`assets/page-[^"]+\\.${kind}`);
    const body = (await answer.text()).replace(file, `assets/page-older.${kind}`);
    const headers = {
      "Content-Security-Policy": `${answer.headers.get("Content-Security-Policy")}`,
    };
    let loads = 0;
    // An old node gives the first page, and a new one is asked for its files.
    await machine.context.route(url, (route) =>
      loads++ === 0 ? route.fulfill({ contentType: "text/html", headers, body }) : route.continue(),
    );

    const ana = await machine.visit(`${url}#token=${tokenOf("ana")}`);

    await ana.page
      .locator("link[rel=stylesheet]:not([href*=older])")
      .waitFor({ state: "attached" });
    await ana.editor.waitFor();
    forgive(/status of 404|Refused to apply style/);
  },
);

test("so does one that is refused the editor's script", async () => {
  const machine = await Machine.start();
  await machine.context.route(/assets\/story-page/, (route) => route.fulfill({ status: 404 }), {
    times: 1,
  });

  const ana = await machine.open(tokenOf("ana"));

  expect(await ana.text()).toBe("");
  expectRefusal(404);
});

test("a script or style sheet that an extension adds in vain does not load the page again", async () => {
  const ana = await arrive("ana");

  const timers = await ana.page.evaluate(async () => {
    const script = Object.assign(document.createElement("script"), { src: "/helper.js" });
    const link = document.createElement("link");
    Object.assign(link, { rel: "stylesheet", href: "https://example.com/helper.css" });
    const set = setTimeout;
    const timers: string[] = [];
    Object.assign(window, {
      setTimeout(run: () => void, millis: number) {
        timers.push(String(run));
        return set(run, millis);
      },
    });
    const failed = [script, link].map(
      (each) => new Promise((resolve) => each.addEventListener("error", resolve)),
    );
    document.head.append(script, link);
    await Promise.all(failed);
    return timers;
  });

  expect(timers.join()).not.toContain("reload");
  forgive(/status of 404|Content Security Policy|Refused to/);
});

test("a page whose style sheet never comes stops loading itself again, and can be written in", async () => {
  const machine = await Machine.start();
  let tries = 0;
  await machine.context.route(/assets\/.*\.css/, (route) => {
    tries++;
    return route.fulfill({ status: 404 });
  });
  // The worker would fetch the style sheet by itself.
  await machine.context.addInitScript(() => {
    Object.defineProperty(navigator, "serviceWorker", { value: undefined });
  });
  const ana = await machine.visit(
    `${cluster.node(0).url}/stories/${story}#token=${tokenOf("ana")}`,
  );

  await expect.poll(() => tries, { timeout: 60_000 }).toBeGreaterThanOrEqual(6);
  await ana.editor.waitFor();
  await ana.page.waitForTimeout(1_500);

  expect(tries).toBe(6);
  await ana.editor.fill("Plain");
  await expect.poll(() => savedText()).toBe("Plain");
  forgive(/status of 404|Refused to apply style/);
});
