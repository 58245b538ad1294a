import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, cluster, Machine, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";
import { openSignOff } from "./support/two-writers";

async function atTheDesk(user: string): Promise<Tab> {
  return (await Machine.start()).visit(`${cluster.node(2).url}/#token=${tokenOf(user)}`);
}

const rowOf = ({ page }: Tab) => page.locator(`.stories a[href*="${story}"]`);

test("a colleague's new story appears on the desk, with who is in it", async () => {
  const ben = await atTheDesk("ben");
  const ana = await arrive("ana");
  await ana.type("The jury has returned.");
  await ana.page.getByRole("textbox", { name: "Headline" }).fill("Verdict due");

  await rowOf(ben).getByText("Verdict due").waitFor();
  await rowOf(ben).getByText("The jury has returned.").waitFor();
  await rowOf(ben).getByRole("img", { name: "Open by ana" }).waitFor();

  await ana.page.close();
  await rowOf(ben).getByRole("img").waitFor({ state: "detached" });
  await rowOf(ben).click();
  await ben.shows("The jury has returned.");
});

test("mine has only the stories that I have written in", async () => {
  const ana = await arrive("ana");
  await ana.type("By Ana alone.");
  const [anasDesk, bensDesk] = await Promise.all([atTheDesk("ana"), atTheDesk("ben")]);
  await rowOf(bensDesk).waitFor();

  await bensDesk.button("Mine").click();
  await anasDesk.button("Mine").click();
  await anasDesk.page.reload();

  await rowOf(bensDesk).waitFor({ state: "detached" });
  await rowOf(anasDesk).waitFor();
  expect(await anasDesk.button("Mine").getAttribute("aria-pressed")).toBe("true");
});

test("a story that is given a desk and an assignee is in their lists, which keep their filters", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), atTheDesk("ben")]);
  await ana.type("Two nil.");
  await rowOf(ben).waitFor();
  await ben.button("For me").click();
  await ben.button("More filters").click();
  await ben.page.getByLabel("Desk", { exact: true }).fill("curling");
  await ben.page.getByText("No story passes these filters.").waitFor();

  await ana.button("Desk: none").click();
  await ana.page.getByLabel("Desk", { exact: true }).fill("Curling");
  await ana.page.getByLabel("Assignee").fill("ben");
  await ana.button("Close").click();
  await ana.button("Desk: Curling · ben").waitFor();
  await ben.page.reload();

  await rowOf(ben).getByText("For ben").waitFor({ timeout: 40_000 });
  await rowOf(ben).getByText("Assigned to you").waitFor();
  await ben.page.getByText("1 in all").waitFor();
  await ben.button("More filters · 1").click();
  await ben.page.getByLabel("Desk", { exact: true }).focus();
  await ben.page.locator('#known-desks [value="curling"]').waitFor({ state: "attached" });
});

test("a language that is no tag is not set, and its writer is told", async () => {
  const ana = await arrive("ana");
  await ana.type("The ferry sank.");
  const enter = async (language: string) => {
    await ana.button("Desk: none").click();
    await ana.page.getByRole("dialog").getByLabel("Language").fill(language);
    await ana.page.keyboard.press("Escape");
  };

  await enter("English");
  await ana.page.getByRole("dialog", { name: "The language is unchanged" }).waitFor();
  await ana.page.keyboard.press("Escape");

  await enter("en-GB");
  await ana.button("Desk: none · en-GB").waitFor();
});

test("a German story is marked as one, and is found and opened by any ending of a word", async () => {
  const ana = await arrive("ana");
  await ana.paste("Die Landtagswahlen sind vorbei.");
  await ana.button("Desk: none").click();
  await ana.page.getByRole("dialog").getByLabel("Language").fill("de");
  await ana.page.keyboard.press("Escape");
  await expect.poll(() => ana.editor.evaluate((it) => it.matches(":lang(de)"))).toBe(true);
  const ben = await atTheDesk("ben");

  await ben.page.getByRole("searchbox").fill("Landtagswahl");

  await rowOf(ben)
    .locator("mark:lang(de)", { hasText: "Landtagswahlen" })
    .waitFor({ timeout: 40_000 });
  expect(await rowOf(ben).getAttribute("href")).toContain("Landtagswahlen");
});

test("twelve stories fit on a laptop's screen, and one key reaches the first", async () => {
  const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
  for (let i = 0; i < 12; i++) {
    const body = JSON.stringify({
      headlines: [{ value: `Quokkas are counted again, in a headline as long as any ${i}` }],
      by: "Ana Ruiz",
      urgency: 1 + (i % 5),
      ...(i === 11 && { embargoedUntil: "2099-01-01T06:00:00Z" }),
      bodies: [{ value: "The count began at dawn, and went on all day. ".repeat(9) }],
    });
    const url = `${cluster.node(0).url}/api/stories/${story}-${i}`;
    await expect
      .poll(async () => (await fetch(url, { method: "PUT", headers, body })).ok)
      .toBe(true);
  }
  const ben = await atTheDesk("ben");
  await ben.page.setViewportSize({ width: 1280, height: 720 });
  await ben.page.getByRole("searchbox").fill("quokkas");
  await expect.poll(() => rowOf(ben).count(), { timeout: 40_000 }).toBe(12);

  const bottom = await rowOf(ben)
    .last()
    .evaluate((it) => it.getBoundingClientRect().bottom);
  expect(bottom).toBeLessThanOrEqual(720);
  await rowOf(ben)
    .getByText(/Embargo until .*2099/)
    .waitFor();
  await expectNothingFromAxe(ben);
  await ben.page.reload();
  await rowOf(ben).first().waitFor();
  await ben.press("ArrowDown");
  expect(
    await rowOf(ben)
      .first()
      .evaluate((it) => it.matches(":focus")),
  ).toBe(true);
  await ben.press("ArrowDown");
  expect(
    await rowOf(ben)
      .nth(1)
      .evaluate((it) => it.matches(":focus")),
  ).toBe(true);
});

test("the list is filtered by what has gone out", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), atTheDesk("ben")]);
  await ana.type("The ferry is afloat.");
  await rowOf(ben).waitFor();
  await ben.button("More filters").click();
  const filter = ben.page.getByLabel("On the wire");
  await filter.selectOption("Released");
  await rowOf(ben).waitFor({ state: "detached" });
  await filter.selectOption("Not sent");
  await rowOf(ben).waitFor();

  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").click();
  await ana.page.locator(".card.released").waitFor();

  await rowOf(ben).waitFor({ state: "detached", timeout: 40_000 });
  await filter.selectOption("Released");
  await rowOf(ben).waitFor();
});

test("going back from a story returns to its place in the list", async () => {
  for (let i = 0; i < 40; i++) {
    const url = `${cluster.node(0).url}/api/stories/${story}-${i}/text`;
    const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
    const put = async () => (await fetch(url, { method: "PUT", headers, body: "Wombats." })).status;
    await expect.poll(put).toBe(200);
  }
  const ben = await atTheDesk("ben");
  await ben.page.getByRole("searchbox").fill("wombats");
  await ben.page.getByText("40 in all").waitFor({ timeout: 40_000 });
  const position = () => ben.page.locator(".home").evaluate((it) => it.scrollTop);
  await rowOf(ben).nth(30).scrollIntoViewIfNeeded();
  const before = await position();
  expect(before).toBeGreaterThan(500);

  await rowOf(ben).nth(30).click();
  await ben.shows("Wombats.");
  await ben.page.goBack();

  await expect.poll(position).toBe(before);
});

test("a search shows the passage that matched, deep in a story", async () => {
  const ana = await arrive("ana");
  await ana.paste(`${"Nothing happened. ".repeat(100)}Then <b>Ørsted</b> bought the Café Noir.`);
  await ana.says("Saved");
  const ben = await atTheDesk("ben");

  await ben.page.getByRole("searchbox").fill('"cafe noir"');

  await expect
    .poll(() => ben.page.locator("mark").allTextContents(), { timeout: 40_000 })
    .toEqual(["Café", "Noir"]);
  await rowOf(ben).getByText("<b>Ørsted</b>").waitFor();
  await ben.page.getByRole("searchbox").fill('"noir cafe"');
  await ben.page.getByText("No story matches").waitFor();
});

test("with no cluster the desk says so, shows this laptop's stories, and recovers", async () => {
  const ana = await arrive("ana");
  await ana.type("Kept here.");
  await ana.says("Saved");
  await ana.readyForOffline();
  ana.proxy.cut();

  await ana.page.getByRole("link", { name: "all stories" }).click();

  await ana.page.getByText("The desk cannot be reached").waitFor();
  await rowOf(ana).getByText("Kept here.").waitFor();
  ana.proxy.mend();
  await ana.page.getByText("The desk cannot be reached").waitFor({ state: "detached" });
});

test("a story that was sent back leaves its writer's list once it is signed off as it stands", async () => {
  const [dev, ben] = await Promise.all([arrive("dev"), arrive("ben")]);
  await dev.paste("Two nil.");
  await dev.button("Ready for the desk").click();
  await ben.button("Back to draft").click();
  const desk = await atTheDesk("dev");
  await desk.button("For me").click();
  await rowOf(desk).getByText("Sent back to you").waitFor({ timeout: 40_000 });

  await openSignOff(ben);
  await ben.button("Send to the wire").click();

  await rowOf(desk).waitFor({ state: "detached" });
});

test("on a phone, a row's embargo, date, first words and button do not cover each other", async () => {
  const ana = await arrive("ana");
  await ana.paste("أعلنت الشركة اليوم عن نتائجها السنوية التي فاقت توقعات المحللين في السوق");
  await ana.page.getByLabel("Urgency").selectOption("2");
  await ana.page.locator("input[name=embargo]").fill("2099-01-06T09:30");
  await ana.says("Saved");
  const desk = await ana.machine.visit(cluster.node(0).url);
  await desk.page.setViewportSize({ width: 340, height: 700 });
  await rowOf(desk).getByText("Embargo until").waitFor({ timeout: 40_000 });

  const covered = await rowOf(desk).evaluate((row) => {
    const parts = [
      ...(row.closest("li")?.querySelectorAll(".tags > *, .when, .opening, .keep") ?? []),
    ];
    const meet = (a: DOMRect, b: DOMRect) =>
      a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
    return parts.flatMap((a, at) =>
      parts
        .slice(at + 1)
        .filter((b) => meet(a.getBoundingClientRect(), b.getBoundingClientRect()))
        .map((b) => `${a.className} and ${b.className}`),
    );
  });

  expect(covered).toEqual([]);
});

test("a story that is sent back is for its writer, and one that is signed off is not", async () => {
  const [dev, ben] = await Promise.all([arrive("dev"), arrive("ben")]);
  await dev.paste("Two nil.");
  await dev.button("Ready for the desk").click();
  await ben.button("Back to draft").click();
  const desk = await atTheDesk("dev");
  await desk.button("For me").click();
  await rowOf(desk).waitFor({ timeout: 40_000 });

  await dev.button("Ready for the desk").click();
  await ben.button("Back to draft").waitFor();
  await openSignOff(ben);
  await ben.button("Send to the wire").click();
  await dev.button("Ready for the desk").waitFor();
  await dev.paste(" Ends.");

  await desk.button("All").click();
  await rowOf(desk).getByText("Ends.").waitFor();
  await desk.button("For me").click();
  await rowOf(desk).waitFor({ state: "detached" });
});
