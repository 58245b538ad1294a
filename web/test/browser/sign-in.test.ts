import { execFileSync } from "node:child_process";
import { rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import type { Page } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { claimsOf } from "../../src/laptop/token";
import { LAUNCHER } from "./support/cluster";
import { cluster, Machine, savedText, story } from "./support/fixtures";
import { startProvider } from "./support/oidc-provider";

const files = cluster.nodes.map(({ config }) => join(dirname(config), "sign-in.json"));
const redirectUri = "https://desk.example/sign-in";
let provider: Awaited<ReturnType<typeof startProvider>>;

beforeAll(async () => {
  provider = await startProvider(cluster.dir);
  const settings = {
    name: "Agency ID",
    issuer: provider.issuer,
    clientId: "quillhouse",
    clientSecret: "shared with the provider",
    scope: "profile groups",
    userClaim: "sub",
    groupsClaim: "groups",
    roles: { clients: "wire", staff: "reader", newsroom: "reporter", subeditors: "editor" },
    validForSeconds: 3600,
  };
  for (const file of files) writeFileSync(file, JSON.stringify(settings));
}, 300_000);

afterAll(() => {
  for (const file of files) rmSync(file, { force: true });
  provider.stop();
});

function post(node: number, step: string, fields: object): Promise<Response> {
  const body = JSON.stringify({ redirectUri, ...fields });
  return fetch(`${cluster.node(node).url}/sign-in/${step}`, { method: "POST", body });
}

/** Begins on one node, and logs in at the provider. */
async function codeFor(username: string, claims: object) {
  const { url, verifier } = await (await post(0, "begin", {})).json();
  expect(new URL(url).searchParams.get("code_challenge_method")).toBe("S256");
  const body = new URLSearchParams({ username, claims: JSON.stringify(claims) });
  const sentBack = await fetch(url, { method: "POST", body, redirect: "manual" });
  const code = new URL(String(sentBack.headers.get("Location"))).searchParams.get("code");
  return { code, verifier };
}

async function logIn(page: Page, user: string, group = "newsroom"): Promise<void> {
  await page.locator("[name=username]").fill(user);
  await page.locator("[name=claims]").fill(JSON.stringify({ groups: [group] }));
  await page.locator("[type=submit]").click({ noWaitAfter: true });
}

test("a sign-in begun on one node ends on another, with the best role of its groups", async () => {
  const back = await codeFor("dara", { groups: ["choir", "clients", "subeditors", "staff"] });
  const { token } = await (await post(1, "finish", back)).json();

  expect(claimsOf(token)).toEqual({ user: "dara", role: "editor" });
  const headers = { Authorization: `Bearer ${token}` };
  expect((await fetch(`${cluster.node(2).url}/api/stories/a/homes`, { headers })).status).toBe(200);
  expect((await post(2, "finish", back)).status, "the same code again").toBe(403);
});

test.each([
  ["is in no group of ours", { groups: ["choir"] }],
  ["has no groups", {}],
  ["has a token for another client", { groups: ["staff"], aud: "payroll" }],
  ["has a token from another issuer", { groups: ["staff"], iss: "https://other.example" }],
  ["has a token dated in the future", { groups: ["staff"], iat: 4_000_000_000 }],
  ["has a token from another sign-in", { groups: ["staff"], nonce: "replayed" }],
])("somebody who %s is turned down", async (_, claims) => {
  expect((await post(1, "finish", await codeFor("eve", claims))).status).toBe(403);
});

test("a stolen code is no use without its verifier", async () => {
  const { code } = await codeFor("dara", { groups: ["newsroom"] });
  const { verifier } = await codeFor("eve", {});
  expect((await post(1, "finish", { code, verifier })).status).toBe(403);
});

test("a reporter signs in, is signed out mid-story, signs in again and loses nothing", async () => {
  const machine = await Machine.start();
  // The provider's login form asks the web for a font.
  await machine.context.route(/fonts\.googleapis|favicon/, (route) => route.fulfill());
  const tab = await machine.visit(`${cluster.node(0).url}/stories/${story}`);
  await tab.button("Sign in with Agency ID").click();
  await logIn(tab.page, "femi");
  await tab.says("Nothing written");
  expect(tab.page.url()).toBe(`${cluster.node(0).url}/stories/${story}`);
  await tab.editor.focus();
  await tab.type("Signed in. ");
  await expect.poll(() => savedText()).toBe("Signed in. ");

  execFileSync(LAUNCHER, ["revoke", "femi", "--dir", cluster.dir]);
  await tab.page.getByText("You are signed out.").waitFor();
  await tab.type("Signed out.");
  await tab.button("Sign in again").click();
  const opened = tab.page.waitForEvent("popup");
  await tab.button("Sign in with Agency ID").click();
  const popup = await opened;
  expect(await savedText()).toBe("Signed in. ");
  await logIn(popup, "femi");

  await expect.poll(() => savedText()).toBe("Signed in. Signed out.");
  await expect.poll(() => popup.isClosed()).toBe(true);
  await expect.poll(() => tab.page.getByRole("dialog").count()).toBe(0);
});

test("a customer who signs in is told what the account is for, and gets only the feed", async () => {
  const { token } = await (
    await post(1, "finish", await codeFor("gus", { groups: ["clients"] }))
  ).json();
  const headers = { Authorization: `Bearer ${token}` };
  const statusOf = async (path: string) =>
    (await fetch(cluster.node(2).url + path, { headers })).status;
  expect([await statusOf("/api/wire"), await statusOf("/api/stories")]).toEqual([200, 403]);

  const machine = await Machine.start();
  await machine.context.route(/fonts\.googleapis|favicon/, (route) => route.fulfill());
  const tab = await machine.visit(`${cluster.node(0).url}/stories/${story}`);
  await tab.button("Sign in with Agency ID").click();
  await logIn(tab.page, "gus", "clients");

  await tab.page.getByRole("heading", { name: "This account is for the wire feed" }).waitFor();
  expect(await tab.editor.count()).toBe(0);
  await tab.button("Sign out").click();
  await tab.button("Sign in with Agency ID").waitFor();
});
