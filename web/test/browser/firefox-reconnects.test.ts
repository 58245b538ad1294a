import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { describe, expect, onTestFinished, test } from "vitest";
import { knownBug } from "../known-bug";
import { FirefoxTab, launchFirefox } from "./support/firefox-tab";
import { cluster, savedText, story, tokenOf } from "./support/fixtures";
import { SocksProxy } from "./support/socks-proxy";
import { UP_TO_DATE } from "./support/tab";

const { FIREFOX = "" } = process.env;
const SOCKETS_OF_EIGHT_TABS = 16;

const portOf = (node: number) => Number(new URL(cluster.node(node).url).port);

/** One address for the desk, whose connections can all be reset. */
async function startBalancer() {
  const sockets = new Set<Socket>();
  const reset = (first = 0) => {
    for (const socket of [...sockets].slice(first)) socket.destroy();
  };
  const server = createServer((browser) => {
    const node = connect(portOf(0), "127.0.0.1");
    for (const socket of [browser, node]) sockets.add(socket.on("error", () => {}));
    browser.pipe(node).pipe(browser);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, sockets, reset };
}

/** Firefox counts each socket that breaks as a failure, and after sixteen holds the next back for a minute. */
async function typeAfterAReset(hasProxy: boolean): Promise<void> {
  const [balancer, proxy] = [await startBalancer(), new SocksProxy()];
  const firefox = await launchFirefox(FIREFOX, Number(new URL((await proxy.open()).server).port), {
    "network.proxy.type": Number(hasProxy),
    "network.security.ports.banned": [0, 1, 2].map(portOf).join(),
  });
  onTestFinished(() => firefox.close().finally(() => proxy.close()));
  const ana = new FirefoxTab(await firefox.newPage());
  await ana.page.goto(`${balancer.url}/stories/${story}#token=${tokenOf("ana")}`);
  await ana.says(UP_TO_DATE);
  await ana.focus("Story text");
  const nextSend = await ana.page.evaluateHandle(() => {
    const { send } = WebSocket.prototype;
    const url = new Promise<string>((resolve) => {
      WebSocket.prototype.send = function (message) {
        resolve(this.url);
        send.call(this, message);
      };
    });
    return { url };
  });
  await ana.type("Markets");
  const firstOfOthers = balancer.sockets.size;
  const others = await ana.page.evaluateHandle(
    async ({ url }, length) => {
      const open = async () => {
        const socket = new WebSocket(await url);
        await new Promise((resolve) => socket.addEventListener("open", resolve));
        return { closed: new Promise((resolve) => socket.addEventListener("close", resolve)) };
      };
      return Promise.all(Array.from({ length }, open));
    },
    nextSend,
    SOCKETS_OF_EIGHT_TABS,
  );

  // Theirs break first, or the page could dial again before Firefox has counted them.
  balancer.reset(firstOfOthers);
  await others.evaluate(async (all) => void (await Promise.all(all.map((it) => it.closed))));
  balancer.reset();
  await ana.type(" fall");

  await expect.poll(savedText, { message: "the text after the reset" }).toBe("Markets fall");
}

describe.skipIf(FIREFOX === "")("after the sockets of eight tabs have broken", () => {
  test("Firefox saves again without waiting out its penalty", () => typeAfterAReset(false));

  knownBug("Firefox saves again through a proxy too", /the text after the reset/, () =>
    typeAfterAReset(true),
  );
});
