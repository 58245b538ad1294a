import { spawn } from "node:child_process";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { Cluster } from "./cluster";

type Fields = Record<string, unknown>;

/** One laptop of the Java library, driven through `quillhouse laptops`. */
export class JavaLaptop {
  readonly #process;
  readonly #lines;

  constructor(cluster: Cluster, dir = join(cluster.dir, "..", `laptops-${Date.now()}`)) {
    this.#process = spawn(cluster.launcher, ["laptops", "--dir", dir], {
      stdio: ["pipe", "pipe", "inherit"],
    });
    this.#lines = createInterface(this.#process.stdout)[Symbol.asyncIterator]();
  }

  async call(action: string, fields: Fields = {}): Promise<Fields> {
    const request = { id: 1, laptop: "java", do: action, ...fields };
    this.#process.stdin.write(`${JSON.stringify(request)}\n`);
    for (;;) {
      const line = await this.#lines.next();
      if (line.done) throw new Error("The Java laptop stopped");
      const reply = JSON.parse(line.value);
      if (reply.error) throw new Error(reply.error);
      if (reply.id === 1) return reply;
    }
  }

  async stop(): Promise<void> {
    this.#process.stdin.end();
    while (!(await this.#lines.next()).done);
  }
}
