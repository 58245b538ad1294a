import type { Route } from "playwright-core";
import { expect, test } from "vitest";
import { onTheWire } from "./support/feed-client";
import { arrive } from "./support/fixtures";
import { openSignOff } from "./support/two-writers";

// A customer's record would change what every other test on this cluster is told. `OpenApiTest` asks real nodes.
const answer = (route: Route, json: object) =>
  route.fulfill({ json, headers: { "Access-Control-Allow-Origin": "*" } });

test("the sign-off says how many customers it reaches, and names a desk that none buys", async () => {
  const ana = await arrive("ana");
  await ana.paste("Dead: 12");
  await ana.button(/^Desk:/).click();
  await ana.page.getByRole("combobox", { name: "Desk" }).fill("politcs");
  await ana.button("Done").click();
  await ana.page.route("**/api/reach?desk=politcs&*", (route) =>
    answer(route, { customers: 4, reached: 2, unbought: ["desk", "language"] }),
  );

  await openSignOff(ana);

  await ana.page
    .getByText(
      "Reaches 2 of 4 customers. Some buy by desk, and none buys “politcs”. Some buy by language, and this story has none.",
    )
    .waitFor();
});

test("a flash that reaches no customer needs a confirmation", async () => {
  const ana = await arrive("ana");
  await ana.paste("Dead: 12");
  await ana.page.route("**/api/reach?*", (route) =>
    answer(route, { customers: 2, reached: 0, unbought: ["desk"] }),
  );
  await openSignOff(ana);

  await ana.button("Send to the wire").click();

  await ana.page.getByText("Reaches 0 of 2 customers.").waitFor();
  expect(await onTheWire()).toEqual([]);
  await ana.page.getByLabel("Send it anyway").check();
  await ana.button("Send to the wire").click();
  await expect.poll(onTheWire).toMatchObject([{ text: "Dead: 12" }]);
});
