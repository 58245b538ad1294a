// node sample.js [METRICS-URL] > FILE
// Prints one line of JSON every five seconds, with the kernel's counters for this machine, its disks and
// each thread of its JVMs, and a node's metrics. The node's certificate comes from NODE_EXTRA_CA_CERTS.
import { readdirSync, readFileSync } from "node:fs";

const url = process.argv[2];
const read = (path) => {
  try {
    return readFileSync(path, "utf8");
  } catch {
    return ""; // The thread has ended.
  }
};
const numbers = (line) => line.trim().split(/\s+/).map(Number);

/** For each thread's name: nanoseconds on a processor, and nanoseconds in the queue for one. */
function threads() {
  const byName = {};
  for (const pid of readdirSync("/proc").filter((name) => /^\d+$/.test(name))) {
    const program = read(`/proc/${pid}/comm`).trim();
    const tasks = program === "java" ? readdirSync(`/proc/${pid}/task`) : [pid];
    for (const task of tasks) {
      const thread = read(`/proc/${pid}/task/${task}/comm`).trim();
      const name = `${program === "java" ? "java" : "other"} ${thread.replace(/[-#/ ]*\d*[-#/\d]*$|\/.*/, "") || thread}`;
      const [running = 0, queued = 0] = numbers(read(`/proc/${pid}/task/${task}/schedstat`));
      byName[name] ??= [0, 0];
      byName[name][0] += running;
      byName[name][1] += queued;
    }
  }
  return Object.fromEntries(Object.entries(byName).filter(([, [running]]) => running > 5e7));
}

async function metrics() {
  try {
    const text = await (await fetch(url, { signal: AbortSignal.timeout(4000) })).text();
    const lines = text
      .split("\n")
      .filter((line) => /^(quillhouse_(?!quota)|jvm_gc_pause)/.test(line));
    return Object.fromEntries(
      lines.map((line) => line.split(/ (?=\S+$)/)).map(([k, v]) => [k, Number(v)]),
    );
  } catch {
    return undefined; // The node is down.
  }
}

setInterval(async () => {
  const sample = {
    at: Date.now(),
    cpu: numbers(read("/proc/stat").split("\n")[0].slice(3)),
    network: read("/proc/net/dev").split("\n").slice(2, -1),
    threads: threads(),
  };
  console.log(JSON.stringify({ ...sample, metrics: url && (await metrics()) }));
}, 5000);
