import { randomUUID } from "node:crypto";
import { expect, onTestFinished, test } from "vitest";
import { Client } from "../../../src/client/client";
import { startLaptop } from "../../../src/client/node";
import { Cluster } from "../../browser/support/cluster";
import { sharedCluster } from "../../browser/support/shared-cluster";
import { Machine } from "../support/machine";

const cluster = new Cluster(sharedCluster().dir);

test("`saved` waits for the new token's answer after `renew`", async () => {
  const [reader = "", reporter = ""] = ["reader", "reporter"].flatMap((role) =>
    cluster.tokens(["rui"], "--role", role),
  );
  const laptop = await startLaptop({ token: reader, servers: [cluster.node(0).url] });
  onTestFinished(() => laptop.stop());
  const story = await laptop.open(randomUUID());
  story.insert(0, "Guilty.");
  await expect(laptop.saved(story)).rejects.toThrow("a reader may not edit");

  laptop.renew(reader);
  await expect(laptop.saved(story)).rejects.toThrow("a reader may not edit");
  laptop.renew(reporter);

  await laptop.saved(story);
  expect(story.unsaved).toBe(0);
});

test("`saved` does not wait for a browser's storage that is failing", async () => {
  const [token] = cluster.tokens(["rui"], "--role", "reporter");
  const tab = await new Machine(token, cluster.node(0).url).tab();
  const laptop = new Client(tab.laptop);
  const story = await laptop.open(randomUUID());
  await laptop.upToDate(story);
  tab.storage.beforeWrite = () => Promise.reject(new DOMException("", "QuotaExceededError"));

  for (const word of ["guilty.", "Not "]) {
    story.insert(0, word);
    await laptop.saved(story);
  }

  const colleague = await startLaptop({ token: token as string, servers: [cluster.node(1).url] });
  onTestFinished(() => colleague.stop());
  const copy = await colleague.open(story.id);
  await colleague.upToDate(copy);
  expect(copy.text()).toBe("Not guilty.");
});

test("`upToDate` waits for what was saved before a story with unsent edits was opened again", async () => {
  const [ana = "", ben = ""] = cluster.tokens(["ana", "ben"], "--role", "reporter");
  const tab = await new Machine(ana, cluster.node(0).url).tab();
  const laptop = new Client(tab.laptop);
  const story = await laptop.open(randomUUID());
  story.insert(0, "Guilty.");
  await Promise.all([laptop.upToDate(story), laptop.saved(story)]);
  const colleague = await startLaptop({ token: ben, servers: [cluster.node(1).url] });
  onTestFinished(() => colleague.stop());
  const copy = await colleague.open(story.id);
  await colleague.upToDate(copy);
  tab.line.silence();
  copy.insert(0, "Not ");
  await colleague.saved(copy);
  story.setField("slug", "TRIAL");
  story.close();

  const reopened = await laptop.open(story.id);
  await laptop.upToDate(reopened);

  expect(reopened.text()).toBe("Not Guilty.");
});
