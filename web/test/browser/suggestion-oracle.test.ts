import { expect, test } from "vitest";
import { Writing } from "../page/support/writing";
import { savedText } from "./support/fixtures";
import { desk, threads } from "./support/suggesting";
import type { Tab } from "./support/tab";

const PLACES = ["Ayr", "Bute", "Cork", "Derry"];
const STEPS = Number(process.env.STEPS ?? 14);

/** Each figure is a word of its own, just before its line's only "for". */
const textOf = (figures: readonly string[]) =>
  figures.map((figure, at) => `${PLACES[at]} has ${figure} for${PLACES[at]}.`).join("\n");

interface Suggestion {
  /** The figure that Dev wants, by its place. */
  readonly wanted: ReadonlyMap<number, string>;
  readonly replies: readonly string[];
}

/** The rules, said of figures and not of characters. It shares no code with the page. */
class Oracle {
  figures = ["170", "27", "3700", "45"];
  suggestions: readonly Suggestion[] = [];
  /** Replies to suggestions that Dev has withdrawn. */
  orphans: readonly string[] = [];

  get wanted(): string[] {
    const all = new Map(this.suggestions.flatMap(({ wanted }) => [...wanted]));
    return this.figures.map((figure, at) => all.get(at) ?? figure);
  }

  /** In the order of the text. */
  get cards(): Suggestion[] {
    const first = ({ wanted }: Suggestion) => Math.min(...wanted.keys());
    return this.suggestions.toSorted((a, b) => first(a) - first(b));
  }

  /** One action is one suggestion, which takes in those that it touches. */
  suggest(changes: ReadonlyMap<number, string>): void {
    const touched = this.suggestions.filter(({ wanted }) =>
      [...changes.keys()].some((at) => wanted.has(at)),
    );
    const rest = this.suggestions.filter((each) => !touched.includes(each));
    const differing = (all: Iterable<[number, string]>) =>
      new Map([...new Map(all)].filter(([at, figure]) => figure !== this.figures[at]));
    // An action that only takes suggested words back joins nothing.
    const made =
      differing(changes).size === 0
        ? touched.map((each) => ({ ...each, wanted: differing([...each.wanted, ...changes]) }))
        : [
            {
              wanted: differing([...touched.flatMap(({ wanted }) => [...wanted]), ...changes]),
              replies: touched.flatMap(({ replies }) => replies),
            },
          ];
    this.suggestions = rest.concat(made.filter(({ wanted }) => wanted.size > 0));
    this.orphans = this.orphans.concat(
      made.flatMap(({ wanted, replies }) => (wanted.size > 0 ? [] : replies)),
    );
  }

  answer(suggestion: Suggestion, isAccepted: boolean): void {
    if (isAccepted) this.figures = this.figures.map((old, at) => suggestion.wanted.get(at) ?? old);
    this.suggestions = this.suggestions.filter((each) => each !== suggestion);
  }
}

const openCards = (tab: Tab) => threads(tab).filter({ has: tab.button("Reject") });

/** How some drawn lines would read if what they suggest were made. */
const asSuggested = (all: Element[]) =>
  all.map((each) => {
    const copy = each.cloneNode(true) as Element;
    for (const struck of copy.querySelectorAll("del")) struck.remove();
    return copy.textContent.trim();
  });

async function caretAfterFigure(tab: Tab, place: number): Promise<void> {
  await tab.select(`for${PLACES[place]}`);
  await tab.press("ArrowLeft", 2);
}

test(
  "whatever a writer and an editor do in turn, both screens, the cards and the saved story are what the rules say",
  async () => {
    const random = new Writing(Number(process.env.SEED));
    const oracle = new Oracle();
    const { ana, dev } = await desk((tab) => tab.paste(textOf(oracle.figures)));
    const done: string[] = [];

    const agree = async () => {
      const poll = <T>(read: () => Promise<T>) => expect.poll(read, { message: done.join(", ") });
      for (const tab of [ana, dev])
        await poll(async () =>
          (await tab.editor.locator(".cm-line").evaluateAll(asSuggested)).join("\n"),
        ).toBe(textOf(oracle.wanted));
      const quotes = async () =>
        Promise.all(
          (await openCards(ana).all()).map((card) =>
            card.locator(".quote > span").evaluateAll(asSuggested),
          ),
        );
      await poll(quotes).toEqual(
        oracle.cards.map(({ wanted }) =>
          [...wanted].sort(([a], [b]) => a - b).map(([, figure]) => figure),
        ),
      );
      const replies = oracle.suggestions.flatMap(({ replies }) => replies).concat(oracle.orphans);
      await poll(() => threads(ana).locator(".said p").allTextContents()).toEqual(
        expect.arrayContaining(replies),
      );
      await poll(savedText).toBe(textOf(oracle.figures));
    };
    const answer = async (card: Suggestion, label: "Accept" | "Reject") => {
      const buttons = openCards(ana)
        .nth(oracle.cards.indexOf(card))
        .locator(".outcome:not([aria-disabled])");
      await buttons.getByRole("button", { name: label }).click();
      oracle.answer(card, label === "Accept");
    };
    const typeDigit = async (place: number) => {
      const digit = String(random.below(10));
      await dev.type(digit);
      oracle.suggest(new Map([[place, oracle.wanted[place] + digit]]));
    };
    const reply = async (card: Suggestion) => {
      const words = `Why ${done.length}?`;
      await openCards(ana).nth(oracle.cards.indexOf(card)).getByRole("textbox").fill(words);
      await ana.press("Enter");
      oracle.suggestions = oracle.suggestions.map((each) =>
        each === card ? { ...each, replies: [...each.replies, words] } : each,
      );
      await dev.page.getByText(words).waitFor();
    };

    /** Each gives how many steps of Undo it is. */
    const byWriter: Record<string, (place: number) => Promise<number>> = {
      async "a digit"(place) {
        await caretAfterFigure(dev, place);
        await typeDigit(place);
        return 1;
      },
      async "digits around a reply"(place) {
        await caretAfterFigure(dev, place);
        await typeDigit(place);
        await agree();
        const card = oracle.cards.find(({ wanted }) => wanted.has(place));
        if (card) await reply(card);
        if (card) await typeDigit(place);
        return 0;
      },
      async "Replace all"() {
        const digit = random.pick([...oracle.wanted.join("")]);
        const other = String((Number(digit) + 1) % 10);
        await dev.find(digit, other);
        await dev.button("Replace all").click();
        await dev.press("Escape");
        const matches = [...oracle.wanted.entries()].filter(([, figure]) => figure.includes(digit));
        oracle.suggest(
          new Map(matches.map(([at, figure]) => [at, figure.replaceAll(digit, other)])),
        );
        return 1;
      },
      async "a move"(place) {
        const [figure = "", to] = [oracle.wanted[place], (place + 1 + random.below(3)) % 4];
        // A move of suggested words alone would leave the oracle nothing by which to join two suggestions.
        if (figure.length < 2 || oracle.suggestions.some(({ wanted }) => wanted.has(place)))
          return 0;
        await caretAfterFigure(dev, place);
        for (const key of ["Shift+ArrowLeft", "Control+x"]) await dev.press(key);
        await caretAfterFigure(dev, to);
        await dev.press("Control+v");
        const pasted = oracle.wanted[to] + figure.slice(-1);
        oracle.suggest(new Map([[place, figure.slice(0, -1)]]));
        if (pasted === oracle.figures[to]) oracle.suggest(new Map([[to, pasted]]));
        else
          oracle.suggest(
            new Map([
              [place, figure.slice(0, -1)],
              [to, pasted],
            ]),
          );
        return 2;
      },
    };
    const byEditor: Record<string, (card: Suggestion) => Promise<void>> = {
      reply,
      accept: (card) => answer(card, "Accept"),
      reject: (card) => answer(card, "Reject"),
      async "keys on suggested words"() {
        const words = ana.editor.locator("ins.suggested");
        if ((await words.count()) === 0) return;
        // A press on words that have only just come is taken to be aimed at what stood there before.
        await ana.read();
        await words
          .nth(random.below(await words.count()))
          .click({ clickCount: 1 + random.below(2) });
        for (let key = 0; key < 2; key++)
          await ana.press(random.pick(["Backspace", "Delete", "4"]));
      },
      async "a correction"(card) {
        const place = random.pick([...card.wanted.keys()]);
        await dev.editor.focus();
        await dev.press("Control+Home");
        await ana.caretAfter(`${PLACES[place]} has `);
        await ana.type("9");
        oracle.figures[place] = `9${oracle.figures[place]}`;
        const stale = openCards(ana).filter({ hasText: "cannot be accepted" });
        await stale.waitFor();
        expect(await stale.getByRole("button", { name: "Accept", exact: true }).count()).toBe(0);
        await answer(card, "Reject");
      },
    };

    for (let step = 0; step < STEPS; step++) {
      if (oracle.cards.length > 0 && random.below(2) === 0) {
        const [name, act] = random.pick(Object.entries(byEditor));
        done.push(name);
        await act(random.pick(oracle.cards));
      } else {
        const [[name, act], { suggestions, orphans }] = [
          random.pick(Object.entries(byWriter)),
          oracle,
        ];
        done.push(name);
        const steps = await act(random.below(4));
        if (steps > 0 && random.below(3) === 0) {
          await agree();
          done.push("undo");
          for (let left = steps; left > 0; left--) await dev.button("Undo my last edit").click();
          Object.assign(oracle, { suggestions, orphans });
        }
      }
      await agree();
    }
    while (oracle.cards[0]) {
      await answer(oracle.cards[0], "Accept");
      await agree();
    }
  },
  30_000 * STEPS,
);
