// Rounds in which faults overlap for long, cuts fall between single pairs, and shards move meanwhile. No disk is lost.
const { Random, each, now, range, sleep, within } = require('./util');

function overlaps(desk) {
  const { cluster, network } = desk;
  const random = new Random('overlaps');
  const needs = cluster.nodes.length >= 6;

  const restart = signal => async node => { await node.kill(signal); await sleep(random.int(0, 4000)); await node.start(); };
  const pause = (least, most) => async node => { node.pause(); await sleep(random.int(least, most)); node.resume(); };
  const cut = how => async node => { how([node.place], cluster.others([node]).map(({ place }) => place)); await sleep(random.int(1000, 7000)); network.heal(); };
  const harms = {
    kill: restart('SIGKILL'),
    stop: restart('SIGTERM'),
    pause: pause(1500, 7000),
    blip: pause(300, 1400),
    cut: cut((own, rest) => network.cut(own, rest)),
    pair: cut((own, rest) => network.cut(own, random.shuffle(rest).slice(0, random.int(1, 4)))),
    mute: cut((own, rest) => network.cutOneWay(own, rest)),
  };

  /** `width` faults at a time, each on a node of its own. */
  async function overlap(ms, width, nodes, kinds = ['kill', 'stop', 'pause', 'pause', 'blip', 'cut', 'cut', 'pair', 'mute']) {
    const [end, busy] = [now() + ms, new Set()];
    await each(range(width), async () => {
      while (now() < end) {
        const node = random.pick(nodes.filter(other => !busy.has(other)));
        desk.harmed = [...busy.add(node)];
        await harms[random.pick(kinds)](node);
        await sleep(random.int(200, 2500));
        busy.delete(node);
      }
    });
    network.heal();
  }

  async function shutIn(side, ms) {
    cluster.cutOff(side);
    await sleep(ms);
    network.heal();
  }

  /** The first node stays, since the harness asks it for homes. */
  const anyButTheFirst = nodes => random.pick(nodes.filter(node => node !== cluster.nodes[0]));
  const prepare = () => cluster.balanced();

  return {
    'two-at-a-time': { run: () => overlap(25_000, 2, cluster.nodes) },
    'three-at-a-time': { run: () => overlap(25_000, 3, cluster.nodes, ['pause', 'blip', 'cut', 'pair', 'pair', 'mute']) },

    // A node is cut off, dies with whatever only it has, and stays dead past a write's 30 s and its own replacement.
    'cut-then-dead': { needs, async run() {
      const node = anyButTheFirst(cluster.nodes);
      desk.harmed = [node];
      await sleep(1500);
      cluster.cutOff([node]);
      await sleep(800);
      await node.kill();
      network.heal();
      desk.harmed = [];
      await sleep(24_000);
      await overlap(10_000, 1, cluster.others([node]), ['pause', 'blip', 'cut', 'pair']);
      await node.start();
    } },

    // Two nodes of different racks and different shards are shut in together, so each still hears another rack.
    'strangers-shut-in': { needs, prepare, async run() {
      const homes = await cluster.homesOf('hot');
      const home = random.pick(homes);
      desk.harmed = [home, random.pick(cluster.others(homes).filter(node => node.rack !== home.rack))];
      await sleep(1000);
      await shutIn(desk.harmed, 12_000);
    } },

    // Each set of homes is whole, and cannot reach the other.
    'split-triples': { needs, prepare, run: async () => shutIn(await cluster.homesOf('hot'), 14_000) },

    // A node is replaced. As its shards begin to move it returns, and others fail. Then it dies and returns once more.
    'troubled-move': { needs, async run() {
      const [node, isCut] = [anyButTheFirst(await cluster.homesOf('hot')), random.chance(0.5)];
      if (isCut) cluster.cutOff([node]);
      else await node.kill();
      desk.harmed = isCut ? [node] : [];
      await within(60_000, async () => !(await cluster.homesOf('hot')).includes(node), 100);
      await Promise.all([overlap(14_000, 2, cluster.others([node])), sleep(random.int(0, 2000)).then(() => (isCut ? network.heal() : node.start()))]);
      await node.kill();
      await node.start();
    } },
  };
}

module.exports = { overlaps };
