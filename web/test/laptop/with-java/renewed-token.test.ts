import { randomUUID } from "node:crypto";
import { expect, inject, onTestFinished, test } from "vitest";
import { startLaptop } from "../../../src/client/node";
import { Cluster } from "../../browser/support/cluster";

const cluster = new Cluster(inject("cluster").dir);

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
