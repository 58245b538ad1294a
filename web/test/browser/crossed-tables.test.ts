import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { afterEach, expect, test } from "vitest";
import { LAUNCHER } from "./support/cluster";
import { cluster, forgive, savedText, story, tokenOf } from "./support/fixtures";
import { clickCell, command, copied, hasRows, twoWithRows } from "./support/spreadsheet";
import type { Tab } from "./support/tab";
import { dialogOf, send } from "./support/wire-dialog";

// Chromium reports the styles in pasted HTML, though that is only parsed, and every refusal.
afterEach(() => forgive(/inline style|status of 409/));

const ROWS = "Party|Votes|Seats\nLab|12,400|31\nCon|9,850|22\nLib|4,120|8";

function ask(path: string, body?: object, id = story): Promise<Response> {
  return fetch(`${cluster.node(2).url}/api/stories/${id}${path}`, {
    headers: { Authorization: `Bearer ${tokenOf("cleo")}`, "Content-Type": "application/json" },
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  });
}

/** A script's release of the story as it is saved now. */
async function release(id = story, opening = "") {
  const { version, text } = await (await ask("/proof", undefined, id)).json();
  const from = text.indexOf(opening);
  const sha256 = createHash("sha256").update(text.slice(from)).digest("hex");
  const words = { version, from, to: [...text].length, sha256 };
  return { kind: "release", signedAt: new Date().toISOString(), words };
}

type Deed = (tab: Tab) => Promise<unknown>;

const doing =
  (row: number, column: number, name: string, pasted?: string): Deed =>
  async (tab) => {
    await clickCell(tab, row, column);
    await command(tab, name);
    if (pasted) await tab.paste(copied(pasted));
  };
const typing =
  (words: string, keys: string): Deed =>
  (tab) =>
    tab.caretAfter(words).then(() => tab.type(keys));

async function crossed(anas: Deed, bens: Deed) {
  const [ana, ben] = await twoWithRows(ROWS);
  await ben.read();
  ben.proxy.cut();
  await anas(ana);
  await bens(ben);
  await ana.says("Saved");
  ben.proxy.mend();
  for (const tab of [ben, ana]) await tab.says("Saved");
  await expect.poll(async () => (await ana.text()) === (await ben.text())).toBe(true);
  await hasRows(await ana.text());
  return [ana, ben] as const;
}

const deletingCon = doing(2, 0, "Delete the row");
const addingColumn = doing(0, 1, "Add a column after");
const addingRef = doing(2, 0, "Add a row below", "Ref|1|2");

test.each<[string, Deed, Deed]>([
  ["a deleted row and a new row", deletingCon, addingRef],
  ["a digit and a new column", addingColumn, typing("9,850", "5")],
  ["a correction in a deleted row", doing(3, 0, "Delete the row"), typing("4,12", "5")],
  ["a new row and a new column", addingRef, addingColumn],
  ["the same figure twice", typing("9,850", "1"), typing("9,850", "1")],
])("after %s, a script cannot sign the table off", async (_, anas, bens) => {
  await crossed(anas, bens);

  const answer = await ask("/sign-offs", await release());

  expect(answer.status).toBe(409);
  expect((await answer.json()).tables).toMatchObject([{ from: 0, check: expect.any(Array) }]);
  expect((await (await ask("/sign-offs")).json()).signOffs).toEqual([]);
});

async function checkAndSend(tab: Tab) {
  await tab.read();
  await tab.button(/^Wire/).click();
  await tab.button("Sign off…").click();
  await dialogOf(tab).getByLabel("Send as it reads").check();
  await tab.button("Send to the wire").click();
  await tab.button("The table is right").click();
  await tab.read();
  await send(tab);
}

test("a table that merged wrongly waits for its check in the story that replaces an archived one", async () => {
  const [ana] = await crossed(addingRef, addingColumn);
  const archive = (id: string) =>
    execFileSync(LAUNCHER, ["archive", id, "--dir", cluster.dir], { stdio: "pipe" })
      .toString()
      .trim();

  const next = archive(archive(story));

  const answer = await ask("/sign-offs", await release(next), next);
  expect(answer.status).toBe(409);
  expect((await answer.json()).tables).toMatchObject([{ from: 0 }]);
  await ana.page.waitForURL(`**/stories/${next}`);
  await ana.says("Saved");
  await checkAndSend(ana);
  expect((await (await ask("/sign-offs", undefined, next)).json()).signOffs).toHaveLength(1);
});

test("a table that merged wrongly cannot be sent as an excerpt once it is cut and pasted below", async () => {
  const [ana] = await crossed(addingRef, addingColumn);
  await ana.read();
  await ana.press("Control+a");
  await ana.press("Control+x");
  await ana.type("One\nTwo\nThree\n");
  await ana.press("Control+v");
  await expect.poll(savedText).toMatch(/Three\n+Party.*Lib/s);

  const answer = await ask("/sign-offs", await release(story, "Party"));

  expect(answer.status).toBe(409);
});

test("a digit stays out of a new row, and the table goes out with no check", async () => {
  await crossed(addingRef, typing("22", "5"));

  await hasRows(ROWS.replace("22", "225\nRef|1|2"));
  expect((await ask("/sign-offs", await release())).status).toBe(200);
});

test("figures that were changed in different rows go out with no check", async () => {
  await crossed(typing("31", "1"), typing("22", "2"));

  expect((await ask("/sign-offs", await release())).status).toBe(200);
});

test("an editor mends a table that merged wrongly, checks it, and sends what she read while a colleague types on", async () => {
  const [ana, ben] = await crossed(deletingCon, addingColumn);
  const wrong = await release();
  const checking = ana.page.getByRole("textbox", { name: "Table to check" });
  const tryToSend = async () => {
    await ana.button("Sign off…").click();
    await dialogOf(ana).getByLabel("Send as it reads").check();
    await ana.button("Send to the wire").click();
    await checking.waitFor();
  };
  await ana.button(/^Wire/).click();
  await tryToSend();
  expect(await ana.text(checking)).toContain("\tLib\t4,120\t\t8");
  await ana.button("Go back").click();
  await ana.press("Escape");

  await ana.caretAfter("Lib");
  await ana.press("ArrowLeft", 3);
  await ana.press("Backspace", 2);
  const mended = "Party|Votes||Seats\nLab|12,400||31\nLib|4,120||8";
  await hasRows(mended);
  await tryToSend();
  await typing("31", "0")(ben);
  await expect.poll(savedText).toContain("310");
  await expect.poll(() => ana.text()).toContain("310");
  await ana.button("The table is right").click();
  await ana.read();
  await send(ana);

  const [{ id }] = (await (await ask("/sign-offs")).json()).signOffs;
  expect(await (await ask(`/sign-offs/${id}/text`)).text()).toBe(mended.replaceAll("|", "\t"));
  // The check came after the wrong version, and does nothing for it.
  expect((await ask("/sign-offs", wrong)).status).toBe(409);
  expect((await ask("/sign-offs", await release())).status).toBe(200);
});

test("a suggested row is accepted only while its table has the same columns", async () => {
  const [ana, ben] = await twoWithRows(ROWS);
  const suggest = async (words: string, name: string) => {
    await ben.caretAfter(words);
    await ben.type(`\n${name}`);
    await ben.says("Saved");
    await ana.page.getByText(name).first().waitFor();
    await ana.read();
  };
  await ben.button("Suggest").click();
  await ana.button(/^Comments/).click();
  await suggest("31", "Ref");
  await ana.button("Accept").click();
  await hasRows(ROWS.replace("Con", "Ref||\nCon"));
  await suggest("22", "Grn");
  await addingColumn(ana);
  await ana.says("Saved");

  await ana.button("Accept").click();

  await ana.page.getByText("columns have changed").waitFor();
  expect(await savedText()).not.toContain("Grn");
});
