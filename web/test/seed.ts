import fc from "fast-check";
import { beforeEach } from "vitest";

// Every property takes the seed that vitest.config.ts has printed.
const seed = Number(process.env.SEED);
fc.configureGlobal({ seed });

beforeEach(({ onTestFailed, task }) => {
  onTestFailed(() => console.error(`Replay it with: SEED=${seed} web/run test ${task.file.name}`));
});
