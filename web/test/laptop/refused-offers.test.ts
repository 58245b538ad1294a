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

test("many stories that were refused together take turns to offer again", async () => {
  const fixture = new LaptopFixture();
  const tab = await fixture.tab(new Machine(undefined, "a1"));
  const subscriptions = Array.from({ length: 120 }, (_, i) => i + 1);
  const opened = await Promise.all(subscriptions.map((number) => tab.open(`s${number}`)));
  const node = fixture.last;
  node.welcome();
  for (const number of subscriptions) node.say(LIVE, number, 0);
  let seed = 1;
  const letter = () => {
    seed = (seed * 48_271) % 2_147_483_647;
    return String.fromCharCode(97 + (seed % 26));
  };
  const noise = Array.from({ length: 15_000 }, letter).join("");
  for (const { story } of opened) story.insert(0, noise);
  fixture.pass(2);
  expect(node.count(OFFER_STANDALONE)).toBe(120);

  for (const number of subscriptions) node.say(REFUSED, number, 1, 0);
  fixture.pass(100);
  expect(node.count(OFFER_STANDALONE) - 120).toBeLessThan(30);

  fixture.pass(900);
  expect(node.count(OFFER_STANDALONE)).toBe(240);
});
