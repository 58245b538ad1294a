import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, cluster, Machine } from "./support/fixtures";

test.each([
  { colorScheme: "light", viewport: { width: 1280, height: 800 }, hasTouch: false },
  { colorScheme: "dark", viewport: { width: 768, height: 1024 }, hasTouch: true },
] as const)("axe finds nothing, $colorScheme and $viewport.width wide", async (device) => {
  const visitor = await (await Machine.start(device)).visit(cluster.node(0).url);
  await visitor.button("Sign in").waitFor();
  await expectNothingFromAxe(visitor);

  const [ana, ben] = await Promise.all([arrive("ana", 0, device), arrive("ben", 1)]);
  await ana.page.getByLabel("Urgency").selectOption("1");
  await ana.editor.focus();
  ana.proxy.cut();
  await ana.type("Aye");
  await ben.type("No");
  await ana.says(/^Offline/);
  await expectNothingFromAxe(ana);

  ana.proxy.mend();
  await ana.editor.locator(".clash").waitFor();
  await ana.press("F8");
  await ana.button("Colour by author").click();
  await ana.button("Find and replace").click();
  await expectNothingFromAxe(ana);

  await ana.button(/Who is here/).click();
  await expectNothingFromAxe(ana);

  await ana.page.getByRole("link", { name: "all stories" }).click();
  await ana.page
    .getByRole("img", { name: /^Open by/ })
    .first()
    .waitFor();
  await expectNothingFromAxe(ana);
});

test("the keyboard alone reaches every control, and the text is no trap", async () => {
  const ana = await arrive("ana");
  await ana.button("Look on the desk").waitFor();
  const controls = await ana.page.evaluateHandle(() => ({
    // A menu's items are reached from its button, by the arrow keys.
    all: [
      ...document.querySelectorAll(
        ":is(a, button, input, select, textarea):not([hidden], [role=menuitem])",
      ),
    ],
    reached: new Set<Element | null>(),
  }));
  const isAt = (index: number) =>
    controls.evaluate(({ all, reached }, index) => {
      reached.add(document.activeElement);
      return document.activeElement === all.at(index);
    }, index);
  // Past either end the focus leaves the page, and returns at a time of the browser's choosing.
  for (let left = 60; left > 0 && !(await isAt(0)); left--) await ana.press("Shift+Tab");
  await controls.evaluate(({ reached }) => reached.clear());
  expect(await isAt(0)).toBe(true);
  for (let left = 60; left > 0 && !(await isAt(-1)); left--) await ana.press("Tab");

  const missed = await controls.evaluate(({ all, reached }) =>
    all.filter((control) => !reached.has(control)).map((control) => control.outerHTML),
  );
  expect(missed).toEqual([]);
  await ana.button("Skip to the text").press("Enter");
  await ana.type("Typed");
  await ana.shows("Typed");
});
