import { expect, test } from "vitest";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const OFFER_STANDALONE = 7;
const [LIVE, REFUSED] = [6, 9];

test("after a refusal a tab sends one large offer again, and not its whole window", async () => {
  const fixture = new LaptopFixture();
  const tab = await fixture.tab(new Machine(undefined, "a1"));
  const { story } = await tab.open("budget");
  const node = fixture.last;
  node.welcome();
  node.say(LIVE, 1, 0);
  for (let paste = 0; paste < 10; paste++) {
    story.insert(0, "Held ".repeat(3_000));
    fixture.pass(2);
  }
  expect(node.count(OFFER_STANDALONE)).toBe(10);

  node.say(REFUSED, 1, 1, 0);
  fixture.pass(100);

  expect(node.count(OFFER_STANDALONE)).toBe(11);
});
