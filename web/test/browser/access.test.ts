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
  const reached = await ana.page.evaluateHandle(() => {
    const elements = new Set<Element | null>();
    // Noted as it happens: after the page's first control, the focus returns at a time of its own.
    addEventListener("focusin", () => elements.add(document.activeElement));
    return elements;
  });
  await ana.press("Shift+Tab", 60);

  const missed = await reached.evaluate((elements) =>
    [...document.querySelectorAll("a, button, input, select, textarea")]
      .filter((control) => !elements.has(control) && !control.hasAttribute("hidden"))
      .map((control) => control.outerHTML),
  );
  expect(missed).toEqual([]);
  await ana.button("Skip to the text").press("Enter");
  await ana.type("Typed");
  await ana.shows("Typed");
});
