import { execFileSync, spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { LAUNCHER } from "./cluster";
import { claimPorts } from "./ports";

/** Runs NAV's mock-oauth2-server, whose login form takes any name and any claims. */
export async function startProvider(scratch: string) {
  const classpath = join(scratch, "provider.classpath");
  execFileSync(
    "./mvnw",
    [
      "--quiet",
      "--batch-mode",
      `--file=${join(import.meta.dirname, "provider", "pom.xml")}`,
      "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath",
      `-Dmdep.outputFile=${classpath}`,
    ],
    { cwd: dirname(LAUNCHER) },
  );
  const claim = await claimPorts(18_000, 30);
  const { port } = claim.address();
  const server = spawn(
    process.env.JAVA_HOME ? join(process.env.JAVA_HOME, "bin", "java") : "java",
    [
      "-XX:TieredStopAtLevel=1",
      ...["-cp", readFileSync(classpath, "utf8")],
      "no.nav.security.mock.oauth2.StandaloneMockOAuth2ServerKt",
    ],
    {
      env: { ...process.env, SERVER_HOSTNAME: "127.0.0.1", SERVER_PORT: String(port) },
      stdio: "ignore",
    },
  );
  server.once("exit", () => claim.close());
  const issuer = `http://127.0.0.1:${port}/agency`;
  while (!(await fetch(`${issuer}/jwks`).catch(() => undefined))?.ok) {
    if (server.exitCode !== null) throw new Error("the provider did not start");
    await sleep(100);
  }
  return { issuer, stop: () => server.kill("SIGKILL") };
}
