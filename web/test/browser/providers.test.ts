import { randomUUID } from "node:crypto";
import { rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { cluster, Machine, story, tokenOf } from "./support/fixtures";
import { type Quirks, ScriptedProvider } from "./support/scripted-provider";
import type { Tab } from "./support/tab";

const { url: address, config } = cluster.node(0);
const file = join(dirname(config), "sign-in.json");
const provider = new ScriptedProvider();

beforeAll(() => provider.start());

afterAll(() => {
  rmSync(file, { force: true });
  provider.stop();
});

function useProvider(quirks: Quirks): void {
  provider.quirks = quirks;
  const settings = {
    // With a new name, the node asks the provider again what it offers.
    name: randomUUID(),
    issuer: provider.issuer,
    clientId: "quillhouse",
    clientSecret: "made up",
    scope: "profile groups",
    userClaim: "preferred_username",
    groupsClaim: "groups",
    roles: { newsroom: "reporter" },
    validForSeconds: 600,
  };
  writeFileSync(file, JSON.stringify(settings));
}

test.each<[string, number, Quirks]>([
  ["gives the name and the groups only at UserInfo", 200, { keepsClaimsForUserInfo: true }],
  ["takes only a posted secret", 200, { takesOnlyPostedSecret: true }],
  ["describes another user", 403, { keepsClaimsForUserInfo: true, describesAnotherUser: true }],
  ["is down", 503, { isDown: true }],
])("a sign-in at a provider that %s gets %i", async (_, status, quirks) => {
  useProvider(quirks);
  const post = (step: string, fields = {}) =>
    fetch(`${address}/sign-in/${step}`, {
      method: "POST",
      body: JSON.stringify({ redirectUri: `${address}/sign-in`, ...fields }),
    });
  const { url, verifier } = await (await post("begin")).json();

  const answer = await post("finish", {
    code: `dara ${new URL(url).searchParams.get("nonce")}`,
    verifier,
  });

  expect(answer.status).toBe(status);
});

async function signIn(tab: Tab, user: string): Promise<void> {
  await tab.button(/^Sign in with/).click();
  await tab.page.locator("[name=user]").fill(user);
  await tab.press("Enter");
  await tab.page.locator(".account").getByText(user).waitFor();
}

test("signing out ends the provider's session", async () => {
  useProvider({});
  const machine = await Machine.start();
  const tab = await machine.visit(address);
  await signIn(tab, "dara");

  await tab.button("Sign out").click();

  await expect.poll(() => machine.context.cookies()).toMatchObject([{ value: "" }]);
  await signIn(tab, "femi");
});

test("after a sign-out with no network, the provider still asks who the next user is", async () => {
  useProvider({});
  const machine = await Machine.start();
  const tab = await machine.visit(address);
  await signIn(tab, "dara");
  await tab.readyForOffline();
  machine.proxy.cut();
  await tab.button("Sign out").click();
  await tab.page.getByText("Sign in to the desk").waitFor();
  await tab.page.close();
  machine.proxy.mend();

  expect(await machine.context.cookies()).toMatchObject([{ value: "dara" }]);
  await signIn(await machine.visit(address), "femi");
});

async function switchFromDaraToBen() {
  const machine = await Machine.start();
  const daras = await machine.visit(address);
  await signIn(daras, "dara");
  await daras.page.close();
  const tab = await machine.visit(`${address}/stories/${story}#token=${tokenOf("ben")}`);
  await tab.button("Switch to ben").click();
  await tab.editor.waitFor();
  return { machine, page: tab.page };
}

test("a link that switches users ends the provider's session, and still opens its story", async () => {
  useProvider({});

  const { machine, page } = await switchFromDaraToBen();

  expect(await machine.context.cookies()).toMatchObject([{ value: "" }]);
  expect(page.url()).toBe(`${address}/stories/${story}`);
});

test("a provider that cannot end it asks who the new user is", async () => {
  useProvider({ cannotEndSessions: true });
  const { machine, page } = await switchFromDaraToBen();
  expect(await machine.context.cookies()).toMatchObject([{ value: "dara" }]);
  const asking = page.waitForRequest(/\/login\?/);

  await page.goto(`${address}/sign-in`, { waitUntil: "commit" });

  expect((await asking).url()).toContain("prompt=login");
  await page.locator("input[name=user]").waitFor();
});
