import { afterEach, expect, test, vi } from "vitest";
import { CardIndex } from "../../src/page/review/card-index";
import { EditRun } from "../../src/page/review/edit-run";
import { ReviewAnnotations } from "../../src/page/review/review-annotations";
import { Weave } from "../../src/page/review/weave";
import { Replica } from "../../src/text";
import { brokenRules, type Rule, type Shape } from "./support/screen-oracle";

const SEED = Number(process.env.SEED);
/** For a long run: `TIMES=100 web/run test cards-oracle --testTimeout 0`. */
const TIMES = Number(process.env.TIMES ?? 1);

afterEach(() => void vi.restoreAllMocks());

test.each<Shape & { stories: number }>([
  { writers: 2, reach: 400, edits: 6, stories: 450 },
  { writers: 3, reach: 400, edits: 12, stories: 330 },
  { writers: 4, reach: 0, edits: 12, stories: 220 },
  { writers: 24, reach: 0, edits: 90, stories: 2 },
])("cards agree with the screens of $writers writers", ({ stories, ...shape }) => {
  const failures = Array.from({ length: stories * TIMES }, (_, index) => SEED + index).flatMap(
    (seed) => brokenRules(seed, shape).map((rule) => `seed ${seed}: ${rule}`),
  );

  expect(failures).toEqual([]);
});

test.each<Shape & { stories: number }>([
  { writers: 3, reach: 400, edits: 12, stories: 200 },
  { writers: 4, reach: 0, edits: 12, stories: 100 },
])("a sweep's cards agree with the screens of $writers writers", ({ stories, ...shape }) => {
  const pacing = { mostLooks: () => 0, leastEra: 1 };
  const failures = Array.from({ length: stories * TIMES }, (_, index) => SEED + index).flatMap(
    (seed) => brokenRules(seed, { ...shape, pacing }).map((rule) => `seed ${seed}: ${rule}`),
  );

  expect(failures).toEqual([]);
});

const { within } = Weave.prototype;
const { roleOf } = EditRun.prototype;
const { checkersOf } = ReviewAnnotations.prototype;

test.each<[string, Rule, () => void]>([
  [
    "a place is not widened to sentences",
    "a sentence that nobody wrote has a card",
    () => vi.spyOn(Weave.prototype, "sentences").mockReturnValue([]),
  ],
  [
    "deleted characters are not read",
    "editing on closes no card",
    () =>
      vi.spyOn(EditRun.prototype, "roleOf").mockImplementation(function (this: EditRun, stretch) {
        return stretch.length === 0 ? "absent" : roleOf.call(this, stretch);
      }),
  ],
  [
    "a new edit does not look at the cards around it",
    "the order of arrival changes no card",
    () => vi.spyOn(CardIndex.prototype, "overlapping").mockReturnValue([]),
  ],
  [
    "stamps are not believed",
    "every card has two edits that were unaware of each other",
    () => vi.spyOn(Replica.prototype, "wereUnaware").mockReturnValue(true),
  ],
  [
    "a wording's pieces are put together backwards",
    "a wording is whole sentences of a screen that its writer had",
    () =>
      vi.spyOn(Weave.prototype, "within").mockImplementation(function (this: Weave, range) {
        return within.call(this, range).reverse();
      }),
  ],
  [
    "a check covers all that comes later",
    "a check covers only what its checker had",
    () =>
      vi.spyOn(ReviewAnnotations.prototype, "statusOf").mockImplementation(function (
        this: ReviewAnnotations,
      ) {
        return this.count > 0 ? "cleared" : "unchecked";
      }),
  ],
  [
    "a reporter's check counts as an editor's",
    "a card is as far as the best check that had both its sides",
    () =>
      vi.spyOn(ReviewAnnotations.prototype, "checkersOf").mockImplementation(function (
        this: ReviewAnnotations,
        steps,
      ) {
        return checkersOf.call(this, steps).map((it) => Object.assign(it, { isEditor: true }));
      }),
  ],
  [
    "a check covers nothing",
    "an editor's check closes every card",
    () => vi.spyOn(ReviewAnnotations.prototype, "checkersOf").mockReturnValue([]),
  ],
])("the oracle notices if %s", (_, rule, plant) => {
  const shape = { writers: 3, reach: 400, edits: 12 } as const;
  plant();

  const seeds = Array.from({ length: 1_000 }, (_, seed) => seed);

  expect(seeds.some((seed) => brokenRules(seed, shape).includes(rule))).toBe(true);
});
