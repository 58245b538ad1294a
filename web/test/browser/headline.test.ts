import { createHash } from "node:crypto";
import { expect, onTestFinished, test } from "vitest";
import { Machine } from "../laptop/support/machine";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, cluster, savedText, story, tokenOf } from "./support/fixtures";
import { JavaLaptop } from "./support/java-laptop";
import { asOneUndoStep } from "./support/undo-steps";

const HEADLINE = "Train derails near Porto, 12";

async function twoInTheHeadline() {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.headline.fill(HEADLINE);
  await ben.shows(HEADLINE, ben.headline);
  await ben.headline.focus();
  await ben.press("Home");
  return [ana, ben] as const;
}

async function saved(path: string) {
  const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
  return (await fetch(`${cluster.node(0).url}/api/${path}`, { headers })).json();
}

test("a caret in the headline stays put while a colleague types, and each sees the other's", async () => {
  const [ana, ben] = await twoInTheHeadline();

  await ben.type("URGENT: ");
  await ana.shows(`URGENT: ${HEADLINE}`, ana.headline);
  await ana.type(" dead");
  await Promise.all([ana.type(", officials say", 15), ben.type("UPDATE 1 - ", 15)]);

  const merged = `URGENT: UPDATE 1 - ${HEADLINE} dead, officials say`;
  for (const tab of [ana, ben]) await tab.shows(merged, tab.headline);
  await ana.page.locator(".headline .caret[data-user=ben]").waitFor({ state: "attached" });
  await expect.poll(() => ana.page.locator(".caret").count()).toBe(1);
  await expect.poll(() => ana.page.title()).toBe(`${merged} · Quillhouse`);
  await ana.says("Saved");
  expect((await saved(`stories/${story}/proof`)).fields).toEqual({ headline: merged });
  expect(await savedText()).toBe("");
  await expectNothingFromAxe(ana);
});

test("undo in the headline takes back my words only, and leaves the body alone", async () => {
  const [ana, ben] = await twoInTheHeadline();
  await ben.editor.fill("Body");
  await ben.headline.focus();
  await asOneUndoStep(ben, () => ben.type("URGENT: "));
  await ana.type(" dead");
  await ben.shows(`URGENT: ${HEADLINE} dead`, ben.headline);

  await ben.button("Undo my last edit").click();

  await ana.shows(`${HEADLINE} dead`, ana.headline);
  await ana.shows("Body");
});

test("a composition in the headline outlives a colleague's keys", async () => {
  const [ana, ben] = await twoInTheHeadline();
  const keyboard = await ana.machine.context.newCDPSession(ana.page);
  const compose = (text: string) =>
    keyboard.send("Input.imeSetComposition", {
      text,
      selectionStart: text.length,
      selectionEnd: text.length,
    });

  await compose("つな");
  await ben.type("URGENT: ");
  await expect.poll(() => ana.text(ana.headline)).toMatch(/^URGENT: /);
  await compose("つなみ");
  await keyboard.send("Input.insertText", { text: "津波" });

  for (const tab of [ana, ben]) await tab.shows(`URGENT: ${HEADLINE}津波`, tab.headline);
});

test("a headline written offline does not replace a newer one", async () => {
  const [ana, ben] = await twoInTheHeadline();
  ana.proxy.cut();
  await ben.read();
  for (const tab of [ana, ben]) await tab.press("ControlOrMeta+a");
  await ana.type("12 dead");
  await ben.type("Toll rises to 30");
  await ben.says("Saved");

  ana.proxy.mend();

  await expect
    .poll(() => ben.text(ben.headline))
    .toMatch(/^(12 deadToll rises to 30|Toll rises to 3012 dead)$/);
  await ana.shows(await ben.text(ben.headline), ana.headline);
});

test("a headline is one line, Enter moves to the body, and nothing is cut silently", async () => {
  const ana = await arrive("ana");
  await ana.headline.focus();

  await ana.paste("Line one\r\nline two\n", ana.headline);
  await ana.page.keyboard.insertText("\u2028three");
  await ana.press("Enter");
  await ana.type("First words");
  await ana.paste("x".repeat(300), ana.headline);

  await ana.page
    .getByText("A headline has at most 300 characters, and this would make 323.")
    .waitFor();
  await ana.shows("Line one line two three", ana.headline);
  await ana.shows("First words");

  const note = "Check the toll. ".repeat(100);
  await ana.page.getByText("Note to editors · goes to clients").waitFor();
  await ana.note.fill(note);
  await ana.says("Saved");
  expect((await saved(`stories/${story}/proof`)).fields.note).toBe(note);
});

test("the body is the first CodeMirror view, and a script's positions and events are the body's", async () => {
  const ana = await arrive("ana");
  const java = new JavaLaptop(cluster);
  onTestFinished(() => java.stop());
  await java.call("start", { token: tokenOf("ben"), servers: [cluster.node(0).url] });
  await java.call("open", { story, watch: true });

  await java.call("field", { story, name: "headline", value: "From a script" });
  await ana.shows("From a script", ana.headline);
  await ana.headline.fill("From the page");
  await ana.editor.fill("Body");

  await expect.poll(() => java.call("text", { story })).toMatchObject({ text: "Body", length: 4 });
  expect(await java.call("field", { story, name: "headline", value: "" })).toMatchObject({
    was: "From the page",
  });
  await expect(java.call("field", { story, name: "headline", value: "a\nb" })).rejects.toThrow(
    "line break",
  );
  expect(await ana.page.locator(".cm-content").first().getAttribute("aria-label")).toBe(
    "Story text",
  );
});

test.each([
  ["body", 5],
  ["headline", 50_000],
] as const)("typing over a highlighted %s of %i lines loses no key", async (section, lines) => {
  const ana = await arrive("ana");
  const cleo = await (await new Machine(tokenOf("cleo"), cluster.node(1).url).tab()).open(story);
  const text = cleo.story.section(section);
  ana.proxy.cut();
  await ana.says(/^Offline/);
  text.insert(0, "Spam, spam\n".repeat(lines) + "m".repeat(10 * lines));
  await ana.page.waitForTimeout(2_500);
  ana.proxy.mend();
  const box = section === "body" ? ana.editor : ana.headline;
  await box.locator(".missed").first().waitFor();
  await ana.read();

  await box.press("ControlOrMeta+a");
  await ana.type("Mended");

  await expect.poll(() => text.text().slice(0, 20)).toBe("Mended");
});

test("a hostile headline of a million characters breaks neither the page, the desk nor the wire", async () => {
  const ana = await arrive("ana");
  await ana.type("Copy");
  const mallory = await (await new Machine(tokenOf("cleo"), cluster.node(1).url).tab()).open(story);

  mallory.story.section("headline").insert(0, "Spam, spam\n".repeat(50_000) + "m".repeat(500_000));

  await expect.poll(() => ana.text(ana.headline)).toMatch(/^Spam/);
  await ana.type(" goes on");
  await ana.says("Saved");
  expect((await ana.page.locator(".story-header").boundingBox())?.height).toBeLessThan(600);
  expect((await ana.page.title()).length).toBeLessThan(400);
  const { version } = await saved(`stories/${story}/proof`);
  const sha256 = createHash("sha256").update("Copy").digest("hex");
  const refusal = await fetch(`${cluster.node(0).url}/api/stories/${story}/sign-offs`, {
    method: "POST",
    headers: { Authorization: `Bearer ${tokenOf("ana")}`, "Idempotency-Key": story },
    body: JSON.stringify({
      kind: "release",
      signedAt: new Date(),
      words: { version, from: 0, to: 4, sha256 },
    }),
  });
  expect(await refusal.json()).toMatchObject({
    status: 422,
    detail: expect.stringContaining("longer than 4,000"),
  });

  const desk = await ana.machine.visit(cluster.node(0).url);
  const row = desk.page.locator(`a[href="/stories/${story}"]`);
  await expect.poll(() => row.textContent()).toContain("Spam");
  expect((await row.boundingBox())?.height).toBeLessThan(200);

  await ana.page.bringToFront();
  await ana.read();
  await ana.headline.focus();
  await ana.press("ControlOrMeta+a");
  await ana.type("Mended");
  await expect.poll(() => mallory.story.field("headline")).toBe("Mended");
});
