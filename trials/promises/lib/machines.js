// Rounds that need MACHINES: power cuts, suspensions, snapshots of devices and full disks.
const { RACKS } = require('./cluster');
const { command } = require('./processes');
const { fact } = require('./record');
const { Random, each, now, range, sleep } = require('./util');

/** Rounds named `power+FAULT`: in that fault every kill is a power cut, every start a boot, and every pause a suspension. */
function withPower(desk, fault) {
  return { still: fault.still, begin: fault.begin, prepare: () => fault.prepare?.(), async run() {
    const [{ cluster }, from] = [desk, now()];
    cluster.atThePlug = true;
    const outcome = await fault.run();
    cluster.atThePlug = false;
    // A lost disk and another home's suspension need an operator, as promise 14 says. She vouches only for disks that are current.
    const current = cluster.nodes.filter(node => node.lostDiskAt < from).map(node => node.name);
    if (current.length < cluster.nodes.length && cluster.lastSuspension > from && await cluster.whole(5000) !== true) {
      const { status, stderr } = await command(['cluster', 'recover', '--dir', cluster.dir, '--trust-copy', ...current]);
      fact('D7', 'cluster recover --trust-copy', status === 0 || stderr, true);
    }
    return outcome;
  } };
}

function machines(desk) {
  const { cluster, network } = desk;
  const random = new Random('machines');
  const harm = nodes => (desk.harmed = nodes);
  const homes = async () => harm(random.shuffle(await cluster.homesOf('hot')));
  const cutOff = node => network.cut([node.place], cluster.nodes.filter(other => other !== node).map(other => other.place));

  /** A supervisor restarts each whenever it stops, until there is room again. */
  async function fillUp(nodes, ms) {
    const end = now() + ms;
    await each(harm(nodes), async node => {
      node.mayEnd = true;
      while (now() < end) {
        await node.volume.fill(random.pick([0, 0, 20_000, 200_000, 2_000_000]));
        const status = await Promise.race([node.ended, sleep(Math.min(3000, end - now()))]);
        if (status === undefined) continue;
        fact('D17', `the exit status of ${node.name}, whose disk is full`, status, 1);
        node.launch({ mayEnd: true });
      }
      await node.kill();
      node.volume.empty();
      await node.start();
    });
  }

  /** The power fails again and again while it starts. */
  async function flicker(node, { wipe = false } = {}) {
    await node.kill();
    if (wipe) await node.wipe();
    for (const _ of range(4)) {
      node.launch();
      await sleep(random.int(600, 4500));
      await node.kill();
    }
    await node.start();
  }

  /** Only two homes have some edits. One freezes, and the other's device goes back to before them. */
  async function deviceWitness() {
    const [frozen, lost, behind] = await homes();
    await lost.whileFrozen(() => lost.volume.takeSnapshot());
    cutOff(behind);
    await sleep(2500);
    frozen.pause();
    await lost.kill();
    await lost.volume.restoreSnapshot();
    lost.lostDiskAt = now();
    network.heal();
    await lost.start();
    await sleep(4000);
    frozen.resume();
  }

  return {
    'full-disk': { run: async () => fillUp((await homes()).slice(2), 14_000) },
    'full-disks': { run: async () => fillUp((await homes()).slice(random.int(0, 1)), 14_000) },
    'laptops-asleep': { still: true, run: () => random.pick(desk.desks).sleepFor(random.pick([4000, 12_000, 40_000])) },
    'device-witness': { run: deviceWitness },

    // Each rack in turn, as soon as the one before listens.
    'rolling-reboot': withPower(desk, { async run() {
      for (const rack of random.shuffle(RACKS)) await each(harm(cluster.rack(rack)), async node => { await node.kill(); await node.start(); });
    } }),

    flicker: withPower(desk, { run: async () => each(await homes(), node => flicker(node)) }),
    'flickering-refill': withPower(desk, { run: async () => flicker(harm((await homes()).slice(2))[0], { wipe: true }) }),

    // Every machine sleeps, each for a time of its own.
    'all-suspended': withPower(desk, { run: () => each(harm(cluster.nodes), async node => {
      await sleep(random.int(0, 1500));
      node.pause();
      await sleep(random.int(1200, 7000));
      node.resume();
    }) }),
  };
}

module.exports = { machines, withPower };
