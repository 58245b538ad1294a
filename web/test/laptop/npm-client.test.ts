import { readFileSync } from "node:fs";
import { expect, test, vi } from "vitest";
import type { Field, Story } from "../../src/client/api";
import { Client } from "../../src/client/client";
import { MemoryStorage } from "../../src/client/memory-storage";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { ByteWriter } from "../../src/text";
import { LaptopFixture } from "./support/laptop-fixture";
import { Line, Machine, unsignedToken } from "./support/machine";

const until = (check: () => unknown) => vi.waitFor(check, { timeout: 20_000, interval: 1 });

test("a story that another tab has replaced takes no edits, says so, and can be opened again", async () => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  const story = await client.open("budget");
  const other = await (await machine.offlineTab()).open("budget");
  story.insert(0, "Guilty.");
  await until(() => expect(other.shown).toBe("Guilty."));
  const waits = Promise.allSettled([client.saved(story), client.upToDate(story)]);

  expect(await other.story.setAside(other.story.version())).toBe(true);

  const reason = { message: expect.stringContaining("open it again") };
  expect(await waits).toMatchObject([{ reason }, { reason }]);
  expect(() => story.insert(0, "Not ")).toThrow("open it again");
  expect(() => story.delete(0, 1)).toThrow("open it again");
  expect(() => story.section("headline").insert(0, "Verdict")).toThrow("open it again");
  expect(() => story.setField("slug", "TRIAL")).toThrow("open it again");
  story.close();
  (await client.open("budget")).insert(0, "Not guilty.");
  await client.stop();
  expect((await (await machine.offlineTab()).open("budget")).shown).toBe("Not guilty.");
}, 20_000);

test("the headline is not taken for a field, where nobody would see it", async () => {
  const story = await new Client((await new Machine().offlineTab()).laptop).open("budget");

  expect(() => story.setField("headline" as Field, "Taxes rise")).toThrow(RangeError);
  expect(story.unsaved).toBe(0);
});

test("fields count towards the limits on one edit", async () => {
  const story = await new Client((await new Machine().offlineTab()).laptop).open("budget");

  story.transact(() => {
    story.insert(0, "x".repeat(3_999_999));
    expect(() => story.setField("slug", "BUDGET")).toThrow(RangeError);
  });

  expect(story.field("slug")).toBe("");
});

test("nothing waits for a closed story to be up to date", async () => {
  const client = new Client((await new Machine().offlineTab()).laptop);
  const story = await client.open("budget");
  const wait = client.upToDate(story);

  story.section("note").close();

  await expect(wait).rejects.toThrow("closed");
  await expect(client.upToDate(story)).rejects.toThrow("closed");
});

test("a closed story's listener hears nothing after the story is opened again", async () => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  const closed = await client.open("budget");
  const listener = vi.fn();
  closed.onChange(listener);
  // An unsaved edit keeps the story in memory.
  closed.insert(0, "Guilty.");
  closed.close();
  const story = await client.open("budget");
  const other = await (await machine.offlineTab()).open("budget");
  await until(() => expect(other.shown).toBe("Guilty."));

  other.story.insert(0, "Not ");

  await until(() => expect(story.text()).toBe("Not Guilty."));
  expect(listener).not.toHaveBeenCalled();
}, 20_000);

test("a listener may edit a text only once every other listener has heard", async () => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  const [first, second] = [await client.open("budget"), await client.open("budget")];
  const other = await (await machine.offlineTab()).open("budget");
  const heard: string[] = [];
  for (const story of [first, second])
    story.onChange((changes) => {
      for (const { at, inserted } of changes)
        heard.push(story.text().slice(at, at + inserted.length));
      try {
        story.insert(0, "Lead: ");
      } catch (refusal) {
        heard.push(String(refusal));
      }
    });

  other.story.insert(0, "Free");

  await until(() => expect(heard).not.toEqual([]));
  expect(heard).toEqual(["Free", expect.stringContaining("has yet to hear"), "Free"]);
  expect(first.text()).toBe("Lead: Free");
});

test("closing a story leaves every other open of it working", async () => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  void client.open("budget").then((unmounted) => unmounted.close());
  const story = await client.open("budget");
  const listener = vi.fn();
  story.onChange(listener);
  const third = await client.open("budget");
  third.close();
  third.close();

  story.insert(0, "Guilty.");
  (await (await machine.offlineTab()).open("budget")).story.insert(0, "Not ");

  await until(() => expect(listener).toHaveBeenCalled());
  expect(() => third.insert(0, "x")).toThrow("closed");
});

test("a transaction that would wait for a promise is refused, and changes nothing", async () => {
  const client = new Client((await new Machine().offlineTab()).laptop);
  const story = await client.open("budget");
  story.insert(0, "He is not guilty.");
  const reword = async () => {
    story.delete(6, 10);
    story.setField("slug", "GUILTY");
    await undefined;
    story.insert(6, "NOT ");
  };

  expect(() => story.transact(reword)).toThrow(RangeError);
  expect(story.unsaved).toBe("He is not guilty.".length);
  expect(() => story.transact(() => reword())).toThrow(RangeError);

  const reopened = await client.open("budget");
  expect([reopened.text(), reopened.field("slug")]).toEqual(["He is not guilty.", ""]);
});

test("a refused transaction changes no formatting, whatever it had deleted", async () => {
  const client = new Client((await new Machine().offlineTab()).laptop);
  const text = "Top\n106 m\n\na\tb";
  for (let from = 0; from < text.length; from++) {
    for (let to = from + 1; to <= text.length; to++) {
      const story = await client.open(`from-${from}-to-${to}`);
      story.insert(0, text);
      story.format(0, 3, "subhead");
      story.format(6, 7, "superscript");
      story.format(2, 5, "bold");
      story.format(4, 14, "row");
      const before = story.html();

      const deleteAndWait = () => Promise.resolve(story.delete(from, to));
      expect(() => story.transact(deleteAndWait)).toThrow("cannot wait");

      const reopened = await client.open(story.id);
      expect(reopened.html(), story.id).toBe(before);
      reopened.close();
    }
  }
});

test("a refused transaction leaves no step in the story or in storage, and later keys go on from there", async () => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  const [story, kept] = [await client.open("budget"), await client.open("budget")];
  story.insert(0, "Top\nline");
  story.format(0, 3, "link", "https://example.com/");
  story.setField("state", "ready");
  const before = [story.html(), story.field("state"), story.unsaved];
  const joinAndWait = () => {
    story.delete(2, 5);
    story.format(0, 3, "bullet");
    story.section("headline").insert(0, "Guilty");
    story.setField("state", "draft");
    return Promise.resolve();
  };

  expect(() => story.transact(() => story.transact(joinAndWait))).toThrow("cannot wait");

  expect([kept.html(), kept.field("state"), kept.unsaved]).toEqual(before);
  kept.insert(8, " two");
  await client.stop();
  const stored = await (await machine.offlineTab()).laptop.open("budget");
  expect([stored.text(), stored.field("headline"), stored.state]).toEqual([
    "Top\nline two",
    "",
    "ready",
  ]);
  expect([...stored.counts().values()], "one author's steps").toEqual([8 + 1 + 1 + 4]);
});

const FAILURES: Record<string, (story: Story, other: Story) => void> = {
  "a call of the wrong type": (story) => story.insert(4, 13 as unknown as string),
  "a call past the end": (story) => story.insert(99, "13"),
  "a call past the limits": (story) => story.insert(4, "1".repeat(4_000_001)),
  "the program's own error": () => JSON.parse("{"),
  "an inner transaction whose error is caught": (_, other) => {
    const half = () => {
      other.insert(4, "1");
      JSON.parse("{");
    };
    expect(() => other.transact(half)).toThrow(SyntaxError);
  },
};

test.each(Object.entries(FAILURES))("%s leaves nothing of a transaction", async (_, fail) => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  const [story, other] = [await client.open("budget"), await client.open("budget")];
  story.insert(0, "Lab\t12,400");
  const correct = () => {
    story.delete(4, 6);
    fail(story, other);
  };

  expect(() => story.transact(correct)).toThrow();

  story.transact(() => story.insert(story.length, "\t31"));
  await client.stop();
  expect((await (await machine.offlineTab()).open("budget")).shown).toBe("Lab\t12,400\t31");
});

test("a listener's transaction that throws loses none of a colleague's keys", async () => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  const story = await client.open("budget");
  const other = await (await machine.offlineTab()).open("budget");
  const failures: unknown[] = [];
  story.onChange(() => {
    try {
      story.transact(() => {
        story.delete(0, 1);
        JSON.parse("{");
      });
    } catch (failure) {
      failures.push(failure);
    }
  });

  for (const word of ["Not", " guilty", "."]) {
    other.story.insert(other.story.length, word);
    await until(() => expect(story.text()).toBe(other.story.text()));
  }

  expect([story.text(), failures.length]).toEqual(["Not guilty.", 3]);
}, 70_000);

test("an argument of the wrong type changes nothing, and later keys are stored", async () => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  const story = await client.open("budget");

  for (const text of [Buffer.from("Guilty."), 12, ["a"], undefined] as unknown as string[]) {
    expect(() => story.insert(0, text)).toThrow(RangeError);
    expect(() => story.setField("slug", text)).toThrow(RangeError);
  }
  expect(() => story.insert("0" as unknown as number, "x")).toThrow(RangeError);
  story.insert(0, "x");

  await client.stop();
  expect((await (await machine.offlineTab()).open("budget")).shown).toBe("x");
});

async function runAs(role: string, machine: Machine, act: (story: Story) => void): Promise<void> {
  const token = unsignedToken("ana", role);
  const client = new Client((await machine.tab(new Line(() => "refused"), { token })).laptop);
  act(await client.open("budget"));
  await client.stop();
}

test("a program's state takes effect, whatever an earlier run set", async () => {
  const machine = new Machine();
  for (const state of ["ready", "draft", "spiked", "ready"]) {
    await runAs("editor", machine, (story) => {
      story.setField("state", state);
      expect(story.field("state")).toBe(state);
    });
  }
});

test("a state or an embargo that would not count is refused", async () => {
  await runAs("reporter", new Machine(), (story) => {
    story.setField("embargo", "2099-05-01T06:00:00Z");
    const { unsaved } = story;

    expect(() => story.setField("state", "spiked")).toThrow("only an editor");
    expect(() => story.setField("state", "done")).toThrow(RangeError);
    expect(() => story.setField("language", "en_GB")).toThrow("a language is a tag");
    expect(() => story.setField("embargo", "2098-05-01T06:00:00Z")).toThrow("only an editor");
    expect(story.unsaved).toBe(unsaved);
  });
});

test("an install from git has its files where the archive has them", () => {
  const [fromGit, archive] = ["../../../package.json", "../../client/package.json"].map((path) => {
    const { type, exports } = JSON.parse(readFileSync(new URL(path, import.meta.url), "utf8"));
    return { type, exports };
  });

  expect(fromGit).toEqual(archive);
});

test("a headline or a note that could not be signed off is refused, and changes nothing", async () => {
  const story = await new Client((await new Machine().offlineTab()).laptop).open("budget");
  const [headline, note] = [story.section("headline"), story.section("note")];
  const longest = `${"😀".repeat(3_999)}\n`;
  note.insert(0, longest);

  for (const lineBreak of "\n\r\v\f\x85\u2028\u2029")
    expect(() => headline.insert(0, `Taxes${lineBreak}`)).toThrow("line break");
  expect(() => headline.insert(0, "x".repeat(4_001))).toThrow("4,000");
  expect(() => note.insert(0, "x")).toThrow("4,000");

  expect([headline.text(), note.text()]).toEqual(["", longest]);
});

test("in Node.js a closed story leaves memory once it is saved, and not before, and is then typed in under a new author", async () => {
  const [fixture, storage] = [new LaptopFixture(), new MemoryStorage()];
  const { laptop } = await fixture.tab(new Machine(undefined, "a1"), { storage });
  const story = await laptop.open("budget");
  fixture.last.welcome();
  fixture.last.say(ReplyTag.LIVE, 1, 0);
  story.insert(0, "Held");
  const [author] = story.replica.history.authorsOf("ana");
  await story.store();

  story.close();
  fixture.pass(2);
  await story.store();
  expect(await storage.headers("all")).toMatchObject([{ unsaved: 4 }]);
  const saved = new ByteWriter().writeByte(ReplyTag.SAVED).writeVarint(1).writeVarint(1);
  fixture.last.say(
    ...saved
      .writeLong(author?.nonce ?? "")
      .writeVarint(4)
      .toBytes(),
  );

  await until(async () => expect(await storage.headers("all")).toEqual([]));
  const again = await laptop.open("budget");
  again.insert(0, "New");
  expect(again.replica.history.authorsOf("ana")).not.toContain(author);
});
