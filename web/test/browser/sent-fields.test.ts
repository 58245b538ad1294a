import { expect, test } from "vitest";
import { arrive, cluster, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";
import { apartWith, openSignOff, replace, twoWith } from "./support/two-writers";

async function route(tab: Tab, label: string, value: string): Promise<void> {
  await tab.button(/^Desk:/).click();
  const role = label === "Language" ? "textbox" : "combobox";
  await tab.page.getByRole(role, { name: label }).fill(value);
  await tab.button("Close").click();
}

async function send(tab: Tab, action = "Send to the wire"): Promise<void> {
  await tab.button(action).click();
  await tab.page.getByRole("dialog").waitFor({ state: "detached" });
}

/** On the page and in the list. */
async function hasUnsentChanges(tab: Tab, hasAny: boolean): Promise<void> {
  const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
  const row = async () => {
    const { stories } = await (
      await fetch(`${cluster.node(0).url}/api/stories`, { headers })
    ).json();
    return stories.find(({ id }: { id: string }) => id === story);
  };
  await expect
    .poll(row)
    .toMatchObject({ unsentChanges: hasAny, wire: expect.arrayContaining([expect.anything()]) });
  await tab.page
    .getByRole("banner")
    .getByText("Unsent changes")
    .waitFor({ state: hasAny ? "visible" : "hidden" });
}

test("a separate flash leaves the story's changes unsent", async () => {
  const ana = await arrive("ana");
  await ana.paste("Dead: 12");
  await ana.headline.fill("Crash");
  await openSignOff(ana);
  await send(ana);
  await ana.button("Separate item…").click();
  await ana.page.getByRole("radio", { name: /headline alone/ }).check();
  await ana.page.getByLabel("Send them again").check();
  await send(ana);

  await replace(ana, "12", "31");

  await hasUnsentChanges(ana, true);
});

test("a sign-off shows the desk and the language, and a change to them or to a subject is unsent", async () => {
  const ana = await arrive("ana");
  await ana.paste("Dead: 12");
  await route(ana, "Desk", "sport");
  await route(ana, "Language", "fr");
  await openSignOff(ana);
  expect(await ana.page.locator("dialog .signed-fields").textContent()).toContain(
    "DesksportLanguagefr",
  );
  await send(ana);
  await hasUnsentChanges(ana, false);

  for (const [fields, listed] of [
    [{ desk: "politics" }, "Desksportpolitics"],
    [{ subjects: ["15000000"] }, "Subjects15000000"],
  ] as const) {
    const headers = {
      Authorization: `Bearer ${tokenOf("ben")}`,
      "Content-Type": "application/json",
    };
    const url = `${cluster.node(0).url}/api/stories/${story}/fields`;
    const patch = async () => {
      const tag = (await fetch(url, { headers })).headers.get("ETag") ?? "";
      const body = JSON.stringify(fields);
      return fetch(url, { method: "PATCH", headers: { ...headers, "If-Match": tag }, body });
    };
    await expect.poll(async () => (await patch()).status).toBe(200);
    await hasUnsentChanges(ana, true);
    await ana.button("Update…").click();
    await expect
      .poll(() => ana.page.locator(".changes-since li").allTextContents())
      .toEqual([listed]);
    await send(ana, "Send the update");
    await hasUnsentChanges(ana, false);
  }
});

test.each(["Desk", "Assignee", "Language"])("two values of %s open a card", async (label) => {
  const [ana, ben] = await apartWith(
    "A tip.",
    (tab) => route(tab, label, "en"),
    (tab) => route(tab, label, "fr"),
  );

  for (const tab of [ana, ben]) await expect.poll(() => tab.cardCount()).toBe(1);
});

test("so does a desk that is typed over one which its box never showed", async () => {
  const [ana, ben] = await twoWith("A tip.");
  await ana.button(/^Desk:/).click();
  await route(ben, "Desk", "politics");
  await ana.page.getByText("Desk: politics").waitFor();

  await ana.page.getByRole("combobox", { name: "Desk" }).fill("sport");
  await ana.button("Close").click();

  await expect.poll(() => ben.cardCount()).toBe(1);
});

test("a user's second suggestion stops an open sign-off once", async () => {
  const [dev, ben] = await twoWith("Police said so. The mayor denied it.", "dev");
  await dev.button("Suggest").click();
  await replace(dev, "Police", "Judges");
  await ben.editor.getByText("Judges").waitFor();
  await openSignOff(ben);
  await replace(dev, "denied", "admitted");
  await ben.page.getByRole("dialog").getByText("admitted").waitFor();

  await ben.button("Send to the wire").click();

  await ben.page.getByText(/has come since you opened this.*Nothing was sent/).waitFor();
});
