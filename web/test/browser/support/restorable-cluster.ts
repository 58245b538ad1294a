import { type ChildProcess, execFile, spawn } from "node:child_process";
import type { Socket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { Cluster, LAUNCHER } from "./cluster";
import { claimPorts } from "./ports";

const quillhouse = (...words: string[]) => promisify(execFile)(LAUNCHER, words);

/** A desk of a test's own, whose cluster an operator replaces from a backup, at the same address. */
export class RestorableCluster {
  readonly #scratch = mkdtempSync(join(tmpdir(), "quillhouse-restore-"));
  readonly #backup = join(this.#scratch, "desk.backup");
  readonly #claim: Socket;
  #nodes: ChildProcess[] = [];
  #clusters = 0;

  private constructor(claim: Socket) {
    this.#claim = claim;
  }

  static async start(): Promise<RestorableCluster> {
    const desk = new RestorableCluster(await claimPorts(18_000, 30));
    await desk.#init();
    await desk.#startNodes();
    return desk;
  }

  get cluster(): Cluster {
    return new Cluster(this.#dir);
  }

  async backUp(): Promise<void> {
    await quillhouse("backup", this.#backup, "--dir", this.#dir);
  }

  /** Naming an empty file keeps `restore` from taking those in the old cluster's folder. */
  loseKeys(): void {
    writeFileSync(`${this.#backup}.keys`, "");
  }

  /** Returns what `restore` told the operator on stderr. */
  async restore(): Promise<string> {
    await this.#killNodes();
    await this.#init();
    const keys = `--receipt-keys=${this.#backup}.keys`;
    const { stderr } = await quillhouse("restore", this.#backup, keys, "--dir", this.#dir);
    await this.#startNodes();
    return stderr;
  }

  /** Returns what the command printed. */
  async confirm(): Promise<string> {
    return (await quillhouse("confirm", "--yes", "--dir", this.#dir)).stdout;
  }

  async close(): Promise<void> {
    await this.#killNodes();
    this.#claim.close();
    rmSync(this.#scratch, { recursive: true, force: true, maxRetries: 5 });
  }

  get #dir(): string {
    return join(this.#scratch, `cluster-${this.#clusters}`);
  }

  async #init(): Promise<void> {
    this.#clusters++;
    const { port } = this.#claim.address();
    const nodes = [0, 1, 2].flatMap((i) => ["--node", `n${i},rack${i},127.0.0.1:${port + 10 * i}`]);
    await quillhouse("init", "--dir", this.#dir, ...nodes);
  }

  async #startNodes(): Promise<void> {
    const { cluster } = this;
    this.#nodes = cluster.nodes.map((it) =>
      spawn(LAUNCHER, ["node", it.config], { stdio: "ignore" }),
    );
    await cluster.ready();
  }

  async #killNodes(): Promise<void> {
    await Promise.all(this.#nodes.map((node) => node.kill("SIGKILL") && once(node, "exit")));
  }
}
