import { expect, test } from "vitest";
import { arrive, cluster } from "./support/fixtures";

test("six desks' lists on one screen leave the browser a connection for a kill", async () => {
  const ana = await arrive("ana");
  await ana.paste("The ferry has sunk.");
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").click();
  await ana.button("Kill").click();
  await ana.page.getByLabel("Reason, for clients").fill("It was a drill");
  const waiting = new Set<object>();
  let mostWaiting = 0;
  const { context } = ana.machine;
  context.on("request", (request) => {
    if (/\/api\/ready\?.*unlike=-?\d/.test(request.url())) waiting.add(request);
    mostWaiting = Math.max(mostWaiting, waiting.size);
  });
  context.on("requestfinished", (request) => waiting.delete(request));
  context.on("requestfailed", (request) => waiting.delete(request));

  for (const desk of ["world", "sport", "money", "science", "courts", "arts"]) {
    const page = await context.newPage();
    let asked = 0;
    page.on("request", (request) => {
      asked += Number(request.url().includes("/api/ready"));
    });
    await page.goto(`${cluster.node(0).url}/?desk=${desk}`);
    await expect.poll(() => asked).toBeGreaterThan(1);
  }

  expect(mostWaiting, "of the browser's six connections").toBeLessThanOrEqual(2);
  await ana.button("Send the kill").click();
  await ana.page.locator(".masthead .wire-state", { hasText: "Killed" }).waitFor();
});
