import { defineConfig } from "vitest/config";

// One seed for all the random tests of a run. It is fixed, and `web/run search` tries new ones.
process.env.SEED ??= "1";
console.log(`SEED=${process.env.SEED}`);
const setupFiles = ["test/seed.ts"];
// What `./quillhouse test core` leaves out. Vitest's own --exclude does not reach a project.
const slowFiles = process.env.SLOW_FILES?.split(" ").map((name) => `**/${name}.test.ts`) ?? [];

export default defineConfig({
  test: {
    projects: [
      {
        test: {
          name: "unit",
          setupFiles,
          include: ["test/**/*.test.ts"],
          exclude: ["test/browser/**", "**/with-java/**", ...slowFiles],
          testTimeout: 120_000,
          expect: { poll: { timeout: 20_000 } },
        },
      },
      {
        test: {
          name: "browser",
          setupFiles,
          include: ["test/browser/*.test.ts", "test/laptop/with-java/*.test.ts"],
          globalSetup: "test/browser/support/start-cluster.ts",
          // Each worker gets a cluster of its own, which is not worth starting for a file or two.
          maxWorkers: Number(process.env.BROWSER_WORKERS ?? 1),
          sequence: { groupOrder: 1 },
          testTimeout: 90_000,
          hookTimeout: 60_000,
          expect: { poll: { timeout: 20_000 } },
        },
      },
    ],
  },
});
