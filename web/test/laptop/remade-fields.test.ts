import { expect, test } from "vitest";
import { Rebase } from "../../src/laptop/rebase";
import { Recovery } from "../../src/laptop/recovery/recovery";
import { Remakes, spellNotes } from "../../src/laptop/recovery/remakes";
import { stateOf, takeBack } from "../../src/laptop/story-state";
import { Author, Replica } from "../../src/text";

const authorOf = (user: string, nonce = 1) => Author.of(user, String(nonce).padStart(16, "0"));
const [ANA, CARL, ROBOT] = [authorOf("ana"), authorOf("carl"), authorOf("robot")];

function pull(into: Replica, from: Replica): Replica {
  for (const edit of from.history.lacking(() => 0, Infinity)) into.apply(edit);
  return into;
}

const copyOf = (replica: Replica) => pull(new Replica(), replica);

function lackedBy(cluster: Replica, laptop: Replica): Map<Author, number> {
  return new Map(
    [...laptop.history.version()]
      .filter(([author, count]) => cluster.history.count(author) < count)
      .map(([author]) => [author, cluster.history.count(author)]),
  );
}

function comeBack(user: string, laptop: Replica, cluster: Replica): void {
  new Recovery(pull(laptop, cluster), lackedBy(cluster, laptop), user);
  pull(cluster, laptop);
}

/** The backup, and a story that has gone on from it with steps that nobody will bring back. */
function backedUp(): [Replica, Replica] {
  const backup = new Replica();
  backup.setField(authorOf("desk"), "embargo", "03:00", 0);
  const story = copyOf(backup);
  story.insert(ROBOT, 0, "Rates:", 0);
  return [backup, story];
}

function embargoOf(replica: Replica) {
  const lost = replica.history.lostFields().map(({ value }) => value);
  return { value: replica.history.field("embargo")?.value, lost };
}

test.each([
  ["ana", "carl"],
  ["carl", "ana"],
])("a corrected embargo stays corrected when %s returns before %s", (...users) => {
  const [cluster, story] = backedUp();
  story.insert(ANA, 6, " up", 0);
  story.setField(ANA, "embargo", "06:00", 0);
  const anas = copyOf(story);
  story.setField(CARL, "embargo", "18:00", 0);

  for (const user of users) comeBack(user, user === "ana" ? anas : story, cluster);

  expect(embargoOf(cluster)).toEqual({ value: "18:00", lost: [] });
  expect(cluster.text()).toBe(" up");
});

test("the laptop whose value was replaced is told not to send it as it is", () => {
  const cluster = new Replica();
  const anas = new Replica();
  anas.setField(ANA, "embargo", "06:00", 0);
  const carls = copyOf(anas);
  carls.setField(CARL, "embargo", "18:00", 0);

  comeBack("carl", carls, cluster);

  const { history } = pull(anas, cluster);
  expect(new Remakes(history).speakOf(lackedBy(cluster, anas), history)).toBe(true);
});

test.each([0, 20])("a value that was set after the restore, and %i others, stands", (others) => {
  const [cluster, story] = backedUp();
  story.insert(ANA, 6, " up", 0);
  story.setField(ANA, "embargo", "06:00", 0);
  for (let i = 0; i < others; i++) cluster.setField(CARL, "slug", `RATES-${i}`, 0);
  cluster.setField(CARL, "embargo", "18:00", 0);

  comeBack("ana", story, cluster);

  expect(embargoOf(cluster)).toEqual({ value: "18:00", lost: ["06:00"] });
  expect(cluster.text()).toBe(" up");
});

test.each([0, 20])("a clone's value crosses a colleague's, made after %i others", (others) => {
  const [cluster, clone] = backedUp();
  clone.insert(ANA, 6, " up", 0);
  clone.setField(ANA, "embargo", "06:00", 0);
  for (let i = 0; i < others; i++) cluster.setField(CARL, "slug", `RATES-${i}`, 0);
  cluster.setField(CARL, "embargo", "18:00", 0);
  pull(clone, cluster);

  new Rebase(clone, { author: ANA, number: 0 }, new Map([[ANA, 0]]), authorOf("ana", 2), 0);

  expect(embargoOf(clone)).toEqual({ value: "18:00", lost: ["06:00"] });
});

test.each([
  ["ana", "carl"],
  ["carl", "ana"],
])("a hand-in that was taken back stays so when %s returns before %s", (...users) => {
  const [cluster, story] = backedUp();
  story.insert(ANA, 6, " up", 0);
  const handIn = story.setField(ANA, "state", "ready", 0);
  const anas = copyOf(story);
  story.setField(CARL, "state", takeBack(handIn), 0);

  for (const user of users) comeBack(user, user === "ana" ? anas : story, cluster);

  expect(stateOf(cluster.history)).toBe("draft");
});

test("two hand-ins that were taken back together both stay so", () => {
  const cluster = new Replica();
  const handIns = [ANA, ROBOT].map((author) => cluster.setField(author, "state", "ready", 0));
  const carls = copyOf(cluster);
  for (const handIn of handIns) carls.setField(CARL, "state", takeBack(handIn), 0);

  comeBack("carl", carls, cluster);

  expect(stateOf(cluster.history)).toBe("draft");
});

test.each(["draft", "ready"])("a hand-in that its own author set to %s stays replaced", (value) => {
  const [cluster, story] = backedUp();
  cluster.setField(ANA, "state", "ready", 0);
  const second = pull(story, cluster).setField(ANA, "state", value, 0);
  if (value === "ready") story.setField(authorOf("ana", 7), "state", takeBack(second), 0);

  comeBack("ana", story, cluster);

  expect(stateOf(cluster.history)).toBe("draft");
});

test("somebody who never saw lost words or a lost value cannot have them dropped", () => {
  const [cluster, story] = backedUp();
  story.insert(ANA, 6, " not up!", 0);
  story.delete(ANA, 13, 14, 0);
  story.setField(ANA, "embargo", "06:00", 0);
  const guesses = [9, 10].map((to) => ({
    steps: { author: ANA, from: 0, to },
    fate: "deleted" as const,
    step: 0,
  }));
  for (const body of spellNotes(guesses)) cluster.annotate(authorOf("mallory"), false, body);

  comeBack("ana", story, cluster);

  expect([cluster.text(), embargoOf(cluster).value]).toEqual([" not up", "06:00"]);
});

test("the proof that a value was seen is the same number as in Java", () => {
  const [cluster, story] = backedUp();
  story.insert(ANA, 6, " up", 0);
  story.setField(ANA, "embargo", "06:00", 0);
  story.setField(CARL, "embargo", "18:00", 0);

  comeBack("carl", story, cluster);

  const { notes } = new Remakes(cluster.history);
  expect(notes.filter(({ fate }) => fate === "deleted")).toMatchObject([{ step: 725_305_881 }]);
});
