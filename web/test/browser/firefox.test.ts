import type { Browser } from "puppeteer-core";
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { devOffline, FILLER } from "./support/backlog";
import { FirefoxTab, launchFirefox } from "./support/firefox-tab";
import { arrive, cluster, forgive, savedText, story, tokenOf } from "./support/fixtures";
import { SocksProxy } from "./support/socks-proxy";
import { hasRows, twoWithRows } from "./support/spreadsheet";
import { UP_TO_DATE } from "./support/tab";
import { asOneUndoStep } from "./support/undo-steps";

const { FIREFOX = "" } = process.env;

describe.skipIf(FIREFOX === "")("in Firefox, with a colleague in Chromium", () => {
  const proxy = new SocksProxy();
  let firefox: Browser;

  beforeAll(async () => {
    firefox = await launchFirefox(FIREFOX, Number(new URL((await proxy.open()).server).port));
  });

  afterAll(async () => {
    await firefox?.close();
    proxy.close();
  });

  async function open(): Promise<FirefoxTab> {
    const tab = new FirefoxTab(await firefox.newPage());
    onTestFinished(async () => {
      proxy.mend();
      await tab.page.close();
      expect(tab.errors).toEqual([]);
    });
    await tab.page.goto(`${cluster.node(0).url}/stories/${story}#token=${tokenOf("ana")}`);
    await tab.says(UP_TO_DATE);
    await tab.focus("Story text");
    return tab;
  }

  test("a worker merges a backlog, and a double click in that instant takes the figure that was on the screen", async () => {
    const text = `Lisbon.\n12 people died.\n87 people were hurt.\n${FILLER}`;
    const [ana, ben] = await Promise.all([open(), arrive("ben", 1)]);
    await ben.paste(text);
    const { dev, sendBacklog } = await devOffline(text);
    await ben.page.close();
    const editor = 'pierce/[aria-label="Story text"]';
    await expect.poll(() => ana.page.$eval(editor, (it) => it.textContent)).toContain("Lisbon.");
    proxy.cut();
    dev.delete(0, "Lisbon.\n".length);
    await sendBacklog();
    await ana.page.$eval(editor, (content) => {
      const Real = Worker;
      Object.assign(window, {
        Worker: class extends Real {
          constructor(...parameters: ConstructorParameters<typeof Real>) {
            super(...parameters);
            this.addEventListener("message", () => document.body.append("A worker has answered."));
          }
        },
      });
      const line = content.querySelectorAll(".cm-line")[1] as Element;
      const { left, top } = line.getBoundingClientRect();
      const press = {
        clientX: left + 6,
        clientY: top + 12,
        bubbles: true,
        composed: true,
        cancelable: true,
      };
      const observer = new MutationObserver(() => {
        if (!content.textContent.startsWith("12")) return;
        observer.disconnect();
        // The first click of the two shows that the gesture did not begin on a control.
        for (const detail of [1, 2])
          for (const type of ["mousedown", "mouseup"])
            content.dispatchEvent(new MouseEvent(type, { ...press, detail }));
      });
      observer.observe(content, { subtree: true, childList: true, characterData: true });
    });

    proxy.mend();
    await ana.has("A worker has answered.");
    await expect.poll(() => ana.page.$eval(editor, (it) => it.textContent)).toContain("Thxe");
    await ana.type("14");

    await expect.poll(() => savedText()).toMatch(/^14 people died\.\n87 people were hurt\.\nThxe/);
  });

  test("two people type at once in the body and the headline, and undo takes back only mine", async () => {
    const [ana, ben] = await Promise.all([open(), arrive("ben", 1)]);
    await ana.focus("Headline");
    await ana.type("Train derails, 12");
    await ben.shows("Train derails, 12", ben.headline);
    await ben.headline.focus();
    await ben.press("Home");

    await Promise.all([ana.type(" dead", 30), ben.type("URGENT: ", 30)]);
    await ana.shows("URGENT: Train derails, 12 dead", "Headline");
    await ana.press("Enter");
    await asOneUndoStep(ana, () => ana.type("Twelve died"));
    await ben.shows("Twelve died");
    await ben.editor.focus();
    await ben.press("Home");
    await ben.type("PORTO: ");
    await ana.shows("PORTO: Twelve died");
    await ana.press("Control+z");

    await ben.shows("PORTO: ");
    await ana.press("Control+Shift+Z");
    await ben.shows("PORTO: Twelve died");
    await ben.shows("URGENT: Train derails, 12 dead", ben.headline);
  });

  test("a table's cells stand in their columns, and a key goes into an empty or a missing one", async () => {
    forgive(/inline style/);
    await twoWithRows("Party|Votes|Share|Seats\n||41.2|31\nTory|9,850");
    const ana = await open();
    const cornerOf = (words: string) =>
      ana.page.$eval(
        'pierce/[aria-label="Story text"]',
        (editor, words) => {
          const cell = [...editor.querySelectorAll(".cell")].find((it) => it.textContent === words);
          const { x, y } = cell?.getBoundingClientRect() ?? { x: 0, y: 0 };
          return { x: Math.round(x), y };
        },
        words,
      );
    expect((await cornerOf("31")).x).toBe((await cornerOf("Seats")).x);

    for (const [heading, row, figure] of [
      ["Votes", "31", "12,400"],
      ["Party", "31", "Labour"],
      ["Seats", "Tory", "22"],
    ] as const) {
      await ana.page.mouse.click((await cornerOf(heading)).x + 30, (await cornerOf(row)).y + 10);
      await ana.type(figure);
    }
    await ana.press("Shift+Tab");
    await ana.type("32.7");

    await hasRows("Party|Votes|Share|Seats\nLabour|12,400|41.2|31\nTory|9,850|32.7|22");
  });

  test("a delete leaves a colleague's word, and does not take the neighbour of a digit", async () => {
    const [ana, ben] = await Promise.all([open(), arrive("ben", 1)]);
    await ana.type("He is guilty");
    await ana.press("Control+a");
    await ben.shows("He is guilty");
    await ben.caretAfter("is ");
    await ben.paste("not ");
    await ana.shows("He is not guilty");
    await ana.type("125");
    await ben.shows("125not ");

    await ana.page.$eval('pierce/[aria-label="Story text"]', (editor) => {
      const observer = new MutationObserver(() => {
        if (!editor.textContent.includes("12not")) return;
        observer.disconnect();
        editor.dispatchEvent(new KeyboardEvent("keydown", { key: "Backspace", cancelable: true }));
      });
      observer.observe(editor, { subtree: true, childList: true, characterData: true });
    });
    await ben.select("5");
    await ben.press("Delete");

    await ana.has("A colleague has just changed those words.");
    await ana.shows("12not ");
  });

  test("a character that comes as two keys, one for each half, is typed whole", async () => {
    const ana = await open();

    await ana.type("a😀b𠮷c");

    await ana.shows("a😀b𠮷c");
  });

  test("what is typed offline outlives a reload, and merges when the network returns", async () => {
    const [ana, ben] = await Promise.all([open(), arrive("ben", 1)]);
    await ana.type("The jury is out.");
    await ben.shows("The jury is out.");
    await ana.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));

    proxy.cut();
    await ana.type(" It is back.");
    await ben.type("LONDON: ");
    await ana.says(/^Offline, 12 edits on this laptop/);
    await ana.page.reload();
    await ana.shows("The jury is out. It is back.");
    proxy.mend();

    await ana.shows("LONDON: The jury is out. It is back.");
    await expect.poll(() => savedText()).toBe("LONDON: The jury is out. It is back.");
  });

  test("a write of which one request fails is not taken for stored", async () => {
    const ana = await open();
    await ana.type("He is ");
    await ana.says(/^Saved/);
    proxy.cut();
    await ana.page.evaluate(() => {
      const { add } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.add = function (this: IDBObjectStore, value, key) {
        // The second fails for its key, as a request does for which there is no room.
        if (this.name === "entries") add.call(this, value, key);
        return add.call(this, value, key);
      };
    });

    await ana.type("not");

    const state = () => ana.page.$eval(".save-state", (it) => it.textContent);
    await ana.has("cannot store your edits");
    await expect.poll(state).toBe("Not saved, 3 edits in this tab only");
    const counts = await ana.page.evaluate(async (id) => {
      const result = <T>(request: IDBRequest<T>) =>
        new Promise<T>((resolve) =>
          request.addEventListener("success", () => resolve(request.result)),
        );
      const database = await result(indexedDB.open("quillhouse/ana"));
      const heads = await result(database.transaction("heads").objectStore("heads").getAll());
      const { header } = heads.filter((head) => head.header.id === id).at(-1);
      database.close();
      return Object.values<{ stored: number }>(header.tallies).map(({ stored }) => stored);
    }, story);
    expect(counts, "the steps that the header counts").toEqual(["He is ".length]);
  });

  test("a half-typed embargo is kept, and blocks a colleague's sign-off", async () => {
    const [ana, ben] = await Promise.all([open(), arrive("ben", 1)]);
    await ana.type("Rates rise.");
    await ana.page.focus("[name=embargo]");
    await ana.type("0106");
    await ana.focus("Story text");

    await ben.page.getByText("The embargo is unfinished.").waitFor();
    await ben.button("Wire").click();
    await ben.button("Sign off…").click();
    expect(await ben.button("Send to the wire").isDisabled()).toBe(true);
  });

  test("Enter sets an embargo whose day was typed as one digit", async () => {
    const [ana, ben] = await Promise.all([open(), arrive("ben", 1)]);
    const theirs = ben.page.locator("input[name=embargo]");
    await theirs.fill("2099-05-01T12:00");
    await ana.page.waitForSelector('[name=embargo][data-value^="2099"]');

    await ana.page.focus("[name=embargo]");
    await ana.type("052");
    await ana.press("Enter");

    await expect.poll(() => theirs.inputValue()).toBe("2099-05-02T12:00");
  });

  test("a price that a style sheet struck out is not pasted as a plain one without a word", async () => {
    const ana = await open();
    const source = new FirefoxTab(await firefox.newPage());
    onTestFinished(() => source.page.close());
    await source.page.setContent(`<style>.old { text-decoration: line-through }</style>
      <p>Now <span class="old">£40</span> £25`);
    for (const chord of ["Control+a", "Control+c"]) await source.press(chord);
    await ana.page.bringToFront();
    await ana.focus("Story text");

    await ana.press("Control+v");

    await ana.has("3 words");
    await ana.has("words that it struck out are plain now");
  });

  test("words are copied and pasted, an old version is restored, and it goes to the wire", async () => {
    const [ana, ben] = await Promise.all([open(), arrive("ben", 1)]);
    await ana.type("Aye. ");
    for (const chord of ["Control+a", "Control+c", "End", "Control+v"]) await ana.press(chord);
    await ben.shows("Aye. Aye. ");
    await ben.press("Home");
    await ben.type("No. ");
    await ana.shows("No. Aye. Aye. ");
    // Otherwise the restore comes too soon after his words, and opens a card.
    await ben.page.waitForTimeout(3_100);

    await ana.click("History");
    await ana.click("Earlier");
    await ana.click("Restore this version");
    await ben.shows("Aye. Aye. ");
    await ana.says(/^Saved/);
    await ana.press("Control+Enter");
    await ana.click("Sign off…");
    await ana.click("Send to the wire");

    await ana.has("Released");
  });
});
