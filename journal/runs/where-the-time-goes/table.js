// node table.js FROM-UNIX-SECONDS SECONDS RESULT.json SAMPLES...
// Prints the tables of where-the-time-goes.md. SAMPLES are the files of sample.js, in the order of the nodes.
import { readFileSync } from "node:fs";

const [from, seconds, result, ...files] = process.argv.slice(2);
const lines = (file) =>
  readFileSync(file, "utf8")
    .split("\n")
    .filter((line) => /^\{.*\}$/.test(line));
const sum = (values) => values.reduce((a, b) => a + b, 0);
const details = JSON.parse(lines(result)[0]).details[0];
const waits = details["desks: waits by node"];

/** Interpolates within the bucket, as Prometheus does. */
function quantile(grown, names, histogram, share) {
  const buckets = names
    .filter((name) => name.startsWith(`quillhouse_${histogram}_seconds_bucket`))
    .map((name) => [Number(/le="(.*)"/.exec(name)[1].replace("+Inf", "10")), grown(name)]);
  const wanted = share * buckets.at(-1)[1];
  const i = buckets.findIndex(([, count]) => count >= wanted);
  const [low, before] = buckets[i - 1] ?? [0, 0];
  return 1000 * (low + ((buckets[i][0] - low) * (wanted - before)) / (buckets[i][1] - before));
}

function measure(file, i) {
  const samples = lines(file)
    .map((line) => JSON.parse(line))
    .filter((it) => it.metrics && it.at >= from * 1000 && it.at <= from * 1000 + seconds * 1000);
  const [first, last] = [samples[0], samples.at(-1)];
  const time = (last.at - first.at) / 1000;
  const names = Object.keys(last.metrics);
  const grown = (name) => last.metrics[name] - (first.metrics[name] ?? 0);
  const mean = (name) => sum(samples.map((it) => it.metrics[name])) / samples.length;
  const ticks = last.cpu.slice(0, 8).map((value, k) => value - first.cpu[k]);
  const cpu = (...which) => (100 * sum(which.map((k) => ticks[k]))) / sum(ticks);
  const threads = (pattern, column = 0) =>
    sum(
      Object.keys(last.threads)
        .filter((name) => pattern.test(name))
        .map((name) =>
          Math.max(0, last.threads[name][column] - (first.threads[name]?.[column] ?? 0)),
        ),
    ) /
    1e7 /
    time;
  const packets = (it) =>
    sum(it.network.filter((l) => /cluster0/.test(l)).map((l) => Number(l.trim().split(/\s+/)[10])));
  const step = (label, histogram) => ({
    [`${label} p50, ms`]: quantile(grown, names, histogram, 0.5),
    [`${label} p99, ms`]: quantile(grown, names, histogram, 0.99),
  });
  const share = (field) => (100 * waits[i][field]) / sum(waits.map((it) => it[field]));
  return {
    "saved p50, ms": waits[i].savedP50,
    "saved p99, ms": waits[i].savedP99,
    "of the slowest saves, %": share("slowestSaves"),
    "of the slowest sights, %": share("slowestSeen"),
    "seen last here, %": share("seenLast"),
    "keys a second": waits[i].keys / seconds,
    connections: mean("quillhouse_connections"),
    "edits a second": grown("quillhouse_edits_saved_total") / time,
    "packets sent a second": (packets(last) - packets(first)) / time,
    "gap, ms": mean("quillhouse_offer_gap_millis"),
    "beat, ms": mean("quillhouse_batch_delay_millis"),
    ...step("wait for the core thread", "task_wait"),
    ...step("queue", "queue_wait"),
    ...step("turn", "turn"),
    ...step("commit", "disk_write"),
    ...step("arrival to saved", "save"),
    "machine: programs, %": cpu(0, 1),
    "machine: kernel, %": cpu(2, 5, 6),
    "machine: idle with the disk at work, %": cpu(4),
    "machine: idle, %": cpu(3),
    "machine: withheld, %": cpu(7),
    "core thread: running, %": threads(/^java core$/),
    "core thread: queued for a processor, %": threads(/^java core$/, 1),
    "sockets' threads, % of a core": threads(/^java io-loop/),
    "disk's threads, % of a core": threads(/^java (disk|rocksdb)/),
    "search, % of a core": threads(/^java (search|Lucene)/),
    "collector, % of a core": threads(/^java (G1|GC|Z[A-Z]|VM Thread)/),
    "compilers, % of a core": threads(/^java C[12] Comp/),
    "other programs and the kernel's threads, % of a core": threads(/^other /),
    "commit under way, %": (100 * grown("quillhouse_disk_write_seconds_sum")) / time,
    "paused by the collector, %":
      (100 * sum(names.filter((n) => n.startsWith("jvm_gc_pause_seconds_sum")).map(grown))) / time,
  };
}

const nodes = files.map(measure);
const show = (value) => (value >= 10 ? Math.round(value).toLocaleString("en") : value.toFixed(1));
const slowest = nodes
  .map((_, i) => i)
  .sort((a, b) => waits[b].slowestSaves - waits[a].slowestSaves)
  .slice(0, 3);
console.log(
  `| | Half | 90% | Last | ${slowest.map((i) => waits[i].node).join(" | ")} |\n| --- |${" --: |".repeat(6)}`,
);
for (const name of Object.keys(nodes[0])) {
  const sorted = nodes.map((node) => node[name]).sort((a, b) => a - b);
  const ranks = [0.5, 0.9, 1].map((share) => sorted[Math.ceil(share * sorted.length) - 1]);
  console.log(
    `| ${name} | ${[...ranks, ...slowest.map((i) => nodes[i][name])].map(show).join(" | ")} |`,
  );
}
if (process.env.EACH) console.log(JSON.stringify(nodes));
