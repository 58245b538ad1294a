import { IndexedDbStorage } from "../../laptop";
import { claimsOf } from "../../laptop/token";
import { askCluster, findNodesWith } from "../api";
import { type Child, element, fill, say } from "../element";
import { count, figure, moment, names } from "../format";
import { askToSignIn } from "../sign-in";
import { themeButton } from "../theme";
import { topBar } from "../top-bar";
import { duration, savesSince, total, within } from "./save-times";
import type { Bucket, NodeStatus, Status } from "./status";
import "./cluster.css";

const POLL_MILLIS = 2000;
const RECENT_MILLIS = 60_000;

/** The admin's view of racks, nodes, shards and save times. It polls every 2 s while visible. */
export async function showCluster(token: string): Promise<void> {
  const freshness = element("p", { class: "save-state" });
  const verdict = element("p", { class: "verdict", role: "status" });
  const details = element("div");
  const page = [
    topBar(freshness, element("div", { class: "lone-tool" }, themeButton())),
    element(
      "main",
      { class: "cluster", tabindex: "0" },
      element("h1", {}, "Cluster"),
      verdict,
      details,
    ),
  ];
  document.title = "Cluster · Quillhouse";
  document.body.replaceChildren(...page);

  let seen: { atMillis: number; status: Status }[] = [];
  const remembered = await rememberedMembers(claimsOf(token).user);
  findNodesWith(() => (seen.at(-1)?.status.nodes ?? remembered).map(({ url }) => url));
  for (;;) {
    const answer = await ask(token);
    if (answer === 401 || answer === 403) {
      token = await askToSignIn(answer === 403 ? "This page is for admins" : undefined);
      document.body.replaceChildren(...page);
      continue;
    }
    if (typeof answer === "number") {
      const last = seen.at(-1);
      freshness.dataset.kind = "failed";
      say(freshness, last ? `No answer since ${moment(last.atMillis)}` : "No answer");
      // What the nodes last said may no longer be so.
      verdict.dataset.state = "bad";
      say(verdict, "No node answers. The cluster is down, or this computer cannot reach it.");
      fill(details);
    } else {
      seen = seen.filter(({ atMillis }) => atMillis > Date.now() - RECENT_MILLIS);
      const recent = seen[0]?.status;
      // If nothing was saved in the last minute, show the times since the nodes started.
      const earlier = total(savesSince(answer.nodes, recent)) > 0 ? recent : undefined;
      seen.push({ atMillis: Date.now(), status: answer });
      freshness.dataset.kind = "saved";
      say(freshness, "Live");
      const [state, words] = judge(answer);
      verdict.dataset.state = state;
      say(verdict, words);
      fill(details, ...describe(answer, earlier));
    }
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), POLL_MILLIS));
  }
}

/** The page may have come from the browser's cache, and the node at its address may be dead. */
async function rememberedMembers(user: string): Promise<{ url: string }[]> {
  const storage = new IndexedDbStorage(user);
  const members = await storage.members().catch(() => []);
  storage.close();
  return members;
}

/** The cluster's status, or the HTTP status code of a refusal, or 0 if no node answered. */
async function ask(token: string): Promise<Status | number> {
  try {
    const headers = { Authorization: `Bearer ${token}` };
    const answer = await askCluster("/api/cluster", { headers, signal: AbortSignal.timeout(8000) });
    return answer.ok ? await answer.json() : answer.status;
  } catch {
    return 0;
  }
}

function judge({ nodes, shards, shortShards, healingObstacles }: Status): [string, string] {
  const down = nodes.filter(({ up }) => !up).length;
  const cutOff = nodes.filter(({ up, ready }) => up && !ready).length;
  const stuck = shortShards.filter(({ copies }) => copies < 2).length;
  const who =
    (down > 0 ? `${count(down, "node")} out of reach. ` : "") +
    (cutOff > 0 ? `${count(cutOff, "node")} cut off from the other racks. ` : "");
  if (stuck > 0) return ["bad", `${who}${count(stuck, "shard")} cannot save.`];
  if (nodes.some(({ incompatibleWith }) => incompatibleWith.length > 0)) {
    return ["bad", `${who}Some nodes have no protocol in common.`];
  }
  if (nodes.some(({ zooKeeperMismatch }) => zooKeeperMismatch)) {
    return ["bad", `${who}Some nodes cannot read ZooKeeper's data.`];
  }
  if (who !== "" || shortShards.length > 0) {
    return [
      "caution",
      `${who}${count(shortShards.length, "shard")} short of a copy, and still saving.`,
    ];
  }
  const tone = healingObstacles.length > 0 ? "caution" : "good";
  return [tone, `All ${count(shards, "shard")} have three copies.`];
}

function describe(status: Status, earlier: Status | undefined): Child[] {
  const { nodes, racks, shards, shortShards, healingObstacles, awaitsConfirm = [] } = status;
  const saves = savesSince(nodes, earlier);
  const period = earlier ? "in the last minute" : "since the nodes started";
  const warning = ["A node that died now might not be replaced.", ...healingObstacles].join(" ");
  const advice = "This follows a restore or a rebuild. To end it, run quillhouse confirm.";
  return [
    ...(awaitsConfirm.length > 0
      ? [
          element(
            "p",
            { class: "verdict", "data-state": "bad" },
            [...awaitsConfirm, advice].join(" "),
          ),
        ]
      : []),
    ...(healingObstacles.length > 0
      ? [element("p", { class: "verdict", "data-state": "caution" }, warning)]
      : []),
    element(
      "dl",
      { class: "figures" },
      headline("Nodes up", `${nodes.filter(({ up }) => up).length} of ${nodes.length}`),
      headline("Shards with three copies", `${shards - shortShards.length} of ${shards}`),
      headline("Laptops", figure(nodes.reduce((sum, { laptops }) => sum + laptops, 0))),
      headline("Half of saves within", within(saves, 0.5)),
      headline("99% within", within(saves, 0.99)),
    ),
    element(
      "div",
      { class: "panels" },
      panel("Shards", "", ...shardMap(status)),
      panel("Time to save", `${count(total(saves), "edit")} ${period}`, histogram(saves)),
    ),
    element(
      "div",
      { class: "panels racks" },
      ...racks.map((rack) =>
        panel(
          `Rack ${rack.name}`,
          `${nodes.filter((node) => node.up && node.rack === rack.name).length} of ${rack.nodes} up`,
          nodeTable(
            nodes.filter((node) => node.rack === rack.name),
            earlier,
          ),
          builds(nodes.filter((node) => node.rack === rack.name)),
        ),
      ),
    ),
  ];
}

function headline(label: string, value: string): HTMLElement {
  return element("div", {}, element("dt", { class: "eyebrow" }, label), element("dd", {}, value));
}

function panel(title: string, remark: string, ...children: Child[]): HTMLElement {
  const head = [
    element("h2", { class: "eyebrow" }, title),
    element("p", { class: "remark" }, remark),
  ];
  return element("section", {}, element("div", { class: "panel-head" }, ...head), ...children);
}

function shardMap({ shards, shortShards }: Status): Child[] {
  const short = new Map(shortShards.map((it) => [it.shard, it]));
  const cells = Array.from({ length: shards }, (_, shard) => {
    const { copies = 3, missing = [] } = short.get(shard) ?? {};
    const title = `Shard ${shard}${copies < 3 ? ` lacks ${names(missing)}` : ""}`;
    return element("span", { title, "data-state": ["bad", "bad", "caution"][copies] ?? "good" });
  });
  const lacking = new Map<string, number>();
  for (const { missing } of shortShards.toSorted((a, b) => a.copies - b.copies)) {
    const who = names(missing.toSorted());
    lacking.set(who, (lacking.get(who) ?? 0) + 1);
  }
  const lines = [...lacking].slice(0, 4).map(([who, n]) => `${n} without ${who}`);
  const label = lines.join("; ") + (lacking.size > lines.length ? "; and more" : "");
  return [
    element("div", { class: "shard-map", "aria-hidden": "true" }, ...cells),
    element(
      "p",
      { class: "remark" },
      label || "Each square is a shard, with a copy in three racks.",
    ),
  ];
}

function histogram(saves: Bucket[]): HTMLElement {
  const most = Math.max(1, ...saves.map((bucket) => bucket.count));
  const bars = saves.map(({ upToMillis, count: edits }) => {
    const bar = element("span", { class: "bar" });
    bar.style.height = edits > 0 ? `max(2px, ${(100 * edits) / most}%)` : "0";
    const label = upToMillis === null ? "more" : duration(upToMillis);
    return element(
      "li",
      { title: count(edits, "edit") },
      element("span", {}, bar),
      label.replace(" ms", ""),
      element("span", { class: "unseen" }, `: ${count(edits, "edit")}`),
    );
  });
  return element(
    "div",
    {},
    element("ul", { class: "histogram" }, ...bars),
    element("p", { class: "remark" }, "Milliseconds from reaching a node to being on two disks."),
  );
}

function nodeTable(nodes: NodeStatus[], earlier: Status | undefined): HTMLElement {
  const headings = ["Node", "Shards", "Laptops", "99% within"].map((it) => element("th", {}, it));
  const rows = nodes.map((node) => {
    const trouble = troubleOf(node);
    const state = node.ready ? (trouble ? "caution" : "good") : "bad";
    const cells = node.up
      ? [figure(node.laptops), within(savesSince([node], earlier), 0.99)]
      : ["–", "–"];
    return element(
      "tr",
      { "data-state": state },
      element(
        "th",
        { scope: "row", title: node.url },
        node.name,
        trouble && element("small", {}, trouble),
      ),
      ...[`${node.fitFor}/${node.homeOf}`, ...cells].map((it) => element("td", {}, it)),
    );
  });
  return element(
    "table",
    {},
    element("thead", {}, element("tr", {}, ...headings)),
    element("tbody", {}, ...rows),
  );
}

/** The builds that these nodes run, and which runs which if they differ. */
function builds(nodes: NodeStatus[]): HTMLElement {
  const running = new Map<string, string[]>();
  for (const { up, name, build } of nodes) {
    if (up) running.set(build, [...(running.get(build) ?? []), name]);
  }
  const lines = [...running].map(
    ([build, who]) => `Build ${build}${running.size > 1 ? ` on ${names(who)}` : ""}.`,
  );
  return element("p", { class: "remark" }, lines.join(" "));
}

function troubleOf(node: NodeStatus): string {
  const { up, ready, fitFor, homeOf, waitsAsCopy, cannotReach, incompatibleWith } = node;
  if (!up) return "out of reach";
  if (incompatibleWith.length > 0) {
    return `speaks protocol ${node.protocols}, and so cannot talk to ${names(incompatibleWith)}`;
  }
  if (node.zooKeeperMismatch) return node.zooKeeperMismatch;
  if (!ready) return "cut off from the other racks";
  if (cannotReach.length > 0) return `cannot reach ${names(cannotReach)}`;
  if (waitsAsCopy > 0) return "reboot or copied folder: waits for both other homes";
  return fitFor < homeOf ? "copying" : "";
}
