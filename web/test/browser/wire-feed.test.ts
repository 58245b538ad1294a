import type { Route } from "playwright-core";
import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { onTheWire } from "./support/feed-client";
import { arrive, forgive } from "./support/fixtures";

test("the wire gets the excerpt that the editor read, whatever is typed meanwhile", async () => {
  const [ana, ben, rui] = await Promise.all([arrive("ana"), arrive("ben", 1), arrive("rui", 2)]);
  await ana.paste("😀 Draft.\nShe was found not guilty 𠀀 on Monday.\nMore to come.");
  await ana.page.getByLabel("Headline").fill("Jury clears former minister");
  await ana.page.getByLabel("Slug").fill("TRIAL-VERDICT");
  await ana.page.getByLabel("Embargo").fill("2020-05-01T09:00");
  await ana.select("She was found not guilty 𠀀 on Monday.");
  await ana.says("Saved");
  for (const tab of [ana, rui]) await tab.button("Wire").click();
  await ana.button("Sign off…").click();

  await expect.poll(() => ben.text()).toContain("not guilty");
  await ben.read();
  await ben.select("not ");
  await ben.press("Backspace");
  await ana.page.getByText("The story has changed since").waitFor();
  await expectNothingFromAxe(ana);
  await ana.page.getByLabel("Send it at once").check();
  await ana.button("Send to the wire").click();

  for (const tab of [ana, rui]) await tab.page.getByRole("heading", { name: "Released" }).waitFor();
  expect(await onTheWire()).toMatchObject([{ text: "She was found not guilty 𠀀 on Monday." }]);
  expect(await rui.button(/Sign off|Kill/).count()).toBe(0);
  await rui.button("Read").click();
  await rui.page.getByRole("dialog").getByText("not guilty").waitFor();

  await ana.page.reload();
  await ana.says("Saved");
  await ana.type("Still typing. ");
  await expect.poll(() => ben.text()).toContain("Still typing. ");
});

test("an unchecked mark must be reviewed or accepted first", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  ana.proxy.cut();
  await ana.type("Aye");
  await ben.type("No");
  await ben.says("Saved");
  ana.proxy.mend();
  await ben.editor.locator(".clash").waitFor();

  await ben.button("Wire").click();
  await ben.button("Sign off…").click();
  await ben.page.getByText("1 card not checked").waitFor();
  await expectNothingFromAxe(ben);
  await ben.button("Send to the wire").click();
  await ben.button("Review first").click();
  expect(await onTheWire()).toEqual([]);

  await ben.button("Checked").click();
  await ben.button("Wire").click();
  await ben.button("Sign off…").click();
  await ben.button("Send to the wire").click();
  await expect.poll(onTheWire).toMatchObject([{ text: "AyeNo" }]);
});

test("a correction that a kill overtakes on its way is refused, and its editor is told", async () => {
  const [ana, ben] = await Promise.all([
    arrive("ana", 0, { serviceWorkers: "block" }),
    arrive("ben", 1, { serviceWorkers: "block", colorScheme: "dark" }),
  ]);
  await ana.type("Nine dead");
  await ana.says("Saved");
  for (const tab of [ana, ben]) await tab.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").click();
  await ana.button("Correct").waitFor();
  await ana.caretAfter("dead");
  await ana.type(", police say");
  await ana.says("Saved");

  await ana.button("Correct").click();
  await ben.button("Kill").click();
  await ana.page.getByLabel("Reason").fill("Adds the source");
  await ben.page.getByLabel("Reason").fill("The toll is not confirmed");
  await expectNothingFromAxe(ben);
  // A page looks at the wire just before it sends, so the kill must come after that look.
  const held: Route[] = [];
  let isKilled = false;
  await ana.page.route("**/sign-offs", (route) =>
    route.request().method() === "POST" && !isKilled ? held.push(route) : route.continue(),
  );
  await ana.button("Send the correction").click();
  await expect.poll(() => held.length).toBeGreaterThan(0);
  await ben.button("Send the kill").click();
  await ben.page.getByRole("dialog").waitFor({ state: "detached" });
  isKilled = true;
  for (const route of held) await route.continue();

  await ana.page.getByText(/has been killed.*Nothing was sent/).waitFor();
  await expectNothingFromAxe(ben);
  expect(await onTheWire()).toMatchObject([{ text: "(gone)" }, { kind: "kill" }]);
  forgive(/status of 422/);
});

test("a sign-off whose answer was lost is sent again, and goes out once", async () => {
  const ana = await arrive("ana", 0, { serviceWorkers: "block" });
  await ana.type("Flash");
  await ana.says("Saved");
  let isLosingAnswers = true;
  await ana.page.route("**/sign-offs", async (route) => {
    const request = route.request();
    if (!isLosingAnswers || request.method() !== "POST") return route.continue();
    await fetch(request.url(), {
      method: "POST",
      headers: request.headers(),
      body: request.postData(),
    });
    await route.abort();
  });
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();

  await ana.button("Send to the wire").click();
  await ana.page.getByText("It may have gone out").waitFor();
  isLosingAnswers = false;
  await ana.button("Send to the wire").click();

  await ana.page.getByRole("dialog").waitFor({ state: "detached" });
  expect(await onTheWire()).toMatchObject([{ text: "Flash" }]);
});
