/** `examples/typescript`, built in a folder of its own from the packed npm package alone. */
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readdirSync, readFileSync, rmSync, symlinkSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { arrive, cluster, Machine, savedText, story, tokenOf } from "./support/fixtures";

const WEB = resolve(import.meta.dirname, "../..");
const project = mkdtempSync(join(tmpdir(), "quillhouse-example-"));

async function run(command: string, words: string[], env = {}): Promise<string> {
  const options = { cwd: project, env: { ...process.env, ...env } };
  return (await promisify(execFile)(command, words, options)).stdout;
}

const append = (user: string, line: string) =>
  run("node", ["append.js", cluster.node(0).url, story, line], { QUILLHOUSE_TOKEN: tokenOf(user) });

beforeAll(async () => {
  cpSync(join(WEB, "../examples/typescript"), project, { recursive: true });
  const client = (await run(join(WEB, "run"), ["pack"])).trim();
  // Its dependency and the compiler are the project's own copies, so that no network is needed.
  const ws = (await run("npm", ["pack", "--ignore-scripts", join(WEB, "node_modules/ws")])).trim();
  await run("npm", ["pkg", "delete", "devDependencies"]);
  await run("npm", ["install", "--offline", "--no-audit", client, `./${ws}`]);
  await run(join(WEB, "node_modules/.bin/tsc"), ["--typeRoots", join(WEB, "node_modules/@types")]);
});

afterAll(() => rmSync(project, { recursive: true, force: true }));

test("the package has the release's version, and exports one function", async () => {
  const manifest = readFileSync(
    join(project, "node_modules/quillhouse-client/package.json"),
    "utf8",
  );
  const list = 'console.log(Object.keys(await import("quillhouse-client")).join())';

  expect(readFileSync(join(WEB, "../pom.xml"), "utf8")).toContain(
    `\n  <version>${JSON.parse(manifest).version}<`,
  );
  expect(await run("node", ["--input-type=module", "-e", list])).toBe("startLaptop\n");
});

test("an install from the repository's URL has the same files as the package, licences included", async () => {
  // For such a URL, npm clones the repository and packs its root.
  const clone = join(project, "clone");
  for (const file of ["package.json", "README.md", "LICENSE"])
    cpSync(join(WEB, "..", file), join(clone, file));
  symlinkSync(WEB, join(clone, "web"));

  const packed = await run("npm", ["pack", "--json", "--foreground-scripts=false", clone]);

  const files: { path: string }[] = JSON.parse(packed)[0].files;
  expect(files.map(({ path }) => path).sort()).toEqual(
    readdirSync(join(project, "node_modules/quillhouse-client")).sort(),
  );
});

test("the Node.js example ends once its line is saved, or says why it cannot be", async () => {
  await append("dev", "Polls close.");

  expect(await append("dev", "Counting 😀")).toBe("Polls close.\nCounting 😀\n");
  await expect(append("rui", "Not mine.")).rejects.toThrow("a reader may not edit");
  await expect(append("customer", "Nor mine.")).rejects.toThrow("only for the feed");
  expect(await savedText()).toBe("Polls close.\nCounting 😀\n");
});

test("the browser example, on another origin, writes with the editor and keeps what it typed offline", async () => {
  const server = createServer(({ url = "" }, response) => {
    response.setHeader("Content-Type", url.endsWith(".js") ? "text/javascript" : "text/html");
    response.end(readFileSync(join(project, url)));
  }).listen(0, "127.0.0.1");
  onTestFinished(() => void server.close());
  await once(server, "listening");
  const settings = new URLSearchParams({
    server: cluster.node(1).url,
    story,
    token: tokenOf("ben"),
  });
  const [ana, machine] = await Promise.all([arrive("ana"), Machine.start()]);
  const { port } = server.address() as AddressInfo;
  const ben = await machine.visit(`http://127.0.0.1:${port}/index.html#${settings}`);

  await ana.type("Polls close. ");
  await expect.poll(() => ben.page.locator("pre").textContent()).toBe("Polls close. ");
  machine.proxy.cut();
  await ben.page.getByRole("textbox").fill("Counting.");
  await ben.press("Enter");
  await ben.page.getByText("Waiting").waitFor();
  machine.proxy.mend();

  await ana.shows("Polls close. Counting.\n");
  await ben.page.getByText("Saved").waitFor();
});
