import { execFileSync, spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export const LAUNCHER = resolve(import.meta.dirname, "../../../../quillhouse");

export interface ClusterNode {
  name: string;
  url: string;
  config: string;
}

/** A cluster that `quillhouse up` started in `dir`, handled as an operator would. */
export class Cluster {
  readonly nodes: ClusterNode[];

  constructor(
    readonly dir: string,
    readonly launcher = LAUNCHER,
  ) {
    this.nodes = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8")).nodes;
  }

  node(index: number): ClusterNode {
    return this.nodes[index] as ClusterNode;
  }

  /** Runs a command on this cluster, and returns what it printed. */
  command(...words: string[]): string {
    const all = [...words, "--dir", this.dir];
    return execFileSync(this.launcher, all, { stdio: "pipe" }).toString().trim();
  }

  tokens(users: string[], ...options: string[]): string[] {
    const named = users.flatMap((user) => ["--user", user]);
    return this.command("token", ...named, ...options).split("\n");
  }

  signal({ name }: ClusterNode, signal: NodeJS.Signals): void {
    process.kill(Number(readFileSync(join(this.dir, `${name}.pid`), "utf8")), signal);
  }

  async restart(node: ClusterNode): Promise<void> {
    const started = spawn(this.launcher, ["node", node.config], {
      detached: true,
      stdio: "ignore",
    });
    started.unref();
    writeFileSync(join(this.dir, `${node.name}.pid`), String(started.pid));
    await this.ready();
  }

  async ready(): Promise<void> {
    for (const { url } of this.nodes) {
      const deadline = Date.now() + 90_000;
      const ask = () => fetch(`${url}/ready`, { signal: AbortSignal.timeout(10_000) });
      while (!(await ask().catch(() => undefined))?.ok) {
        if (Date.now() > deadline) throw new Error(`${url} never became ready`);
        await sleep(100);
      }
    }
  }
}
