import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestProject } from "vitest/node";
import { Cluster, LAUNCHER } from "./cluster";
import { claimPorts } from "./ports";
import type { SharedCluster } from "./shared-cluster";

/** Runs `quillhouse up` once for each worker of the browser tests. */
export default async function start(project: TestProject): Promise<() => Promise<void>> {
  // `./quillhouse test` has built already, with or without the nodes' cache.
  if (!process.env.QUILLHOUSE_BUILD_UNDER_TEST)
    execFileSync(LAUNCHER, ["build"], { stdio: "inherit" });
  const running = await Promise.all(Array.from({ length: project.config.maxWorkers }, startOne));
  const stopAll = async () => void (await Promise.all(running.map(({ stop }) => stop())));
  try {
    // Only now, since issuing another cluster's tokens blocks this process, and so any wait in it.
    for (const { shared } of running) await new Cluster(shared.dir).ready();
  } catch (failure) {
    await stopAll();
    throw failure;
  }
  project.provide(
    "clusters",
    running.map(({ shared }) => shared),
  );
  return stopAll;
}

async function startOne(): Promise<{ shared: SharedCluster; stop(): Promise<void> }> {
  const claim = await claimPorts(18_000, 30);
  const scratch = mkdtempSync(join(tmpdir(), "quillhouse-browser-"));
  const dir = join(scratch, "cluster");
  const { port } = claim.address();
  const up = spawn(LAUNCHER, ["up", "--dir", dir, "--port", String(port)]);
  let log = "";
  up.stderr.on("data", (data) => {
    log += data;
  });
  const ended = once(up, "close");
  const first = await createInterface(up.stdout)[Symbol.asyncIterator]().next();
  if (first.done) throw new Error(`The cluster did not start:\n${log}`);

  const cluster = new Cluster(dir);
  const users = ["ana", "ben", "cleo"];
  const issued = [
    ...cluster.tokens(users, "--role", "editor"),
    ...cluster.tokens(["rui"], "--role", "reader"),
  ];
  const tokens = Object.fromEntries([...users, "rui"].map((user, i) => [user, String(issued[i])]));
  tokens.dev = String(cluster.tokens(["dev"], "--role", "reporter")[0]);
  tokens.customer = String(cluster.tokens(["customer"], "--role", "wire")[0]);

  const stop = async () => {
    up.kill("SIGINT");
    // `up` does not know of a node that a test started again.
    for (const node of cluster.nodes) {
      try {
        cluster.signal(node, "SIGKILL");
      } catch {
        // It has stopped already.
      }
    }
    await ended;
    claim.close();
    rmSync(scratch, { recursive: true, force: true, maxRetries: 5 });
  };
  return { shared: { dir, link: first.value, tokens }, stop };
}
