// Rounds with lines that are bad but not cut, with long cuts, and with a customer who is behind when a shard stops.
const { RACKS } = require('./cluster');
const { customer } = require('./customers');
const { record } = require('./record');
const { Random, groupBy, range, sleep, within } = require('./util');

function lines(desk) {
  const { cluster, network } = desk;
  const random = new Random('lines');
  const placesOf = nodes => nodes.map(node => node.place);
  const healAfter = async ms => { await sleep(ms); network.heal(); };
  const cutRacks = (one, other) => network.cut(placesOf(cluster.rack(one)), placesOf(cluster.rack(other)));
  let laggard;

  return {
    lossy: { run() {
      for (const node of cluster.nodes) network.lose(node.place, random.pick([5, 15, 40]));
      return healAfter(15_000);
    } },

    resets: { run() {
      for (const node of cluster.nodes) network.reset(node.place, random.pick([2, 10, 50]));
      return healAfter(12_000);
    } },

    // Two racks reach the third, but not each other, for longer than it takes to replace a node.
    bridge: { run() {
      cutRacks(...random.shuffle(RACKS));
      return healAfter(40_000);
    } },

    flapping: { async run() {
      for (const _ of range(14)) {
        for (const __ of range(random.int(1, 3))) cutRacks(...random.shuffle(RACKS));
        await healAfter(random.int(200, 2000));
        await sleep(random.int(0, 400));
      }
    } },

    // For each set of homes in turn, a customer falls behind, and then polls while two of them are down.
    'late-items': { async prepare() {
      if (!laggard) desk.customers.push((laggard = customer(record, 'system2', (await cluster.tokens(['system2'], 'wire'))[0], () => random.pick(cluster.nodes.filter(node => !desk.harmed.includes(node))))));
    }, async run() {
      const sets = await Promise.all(range(40).map(i => cluster.homesOf(`late${i}`)));
      for (const [homes] of groupBy(sets, nodes => nodes.map(node => node.name).join()).values()) {
        await within(20_000, laggard);
        await sleep(random.pick([3000, 15_000]));
        const down = (desk.harmed = random.shuffle(homes).slice(1));
        await Promise.all(down.map(node => node.kill()));
        await within(9000, async () => void (await laggard()), 300);
        await Promise.all(down.map(node => node.start()));
        desk.harmed = [];
      }
      return { afterwards: laggard };
    } },
  };
}

module.exports = { lines };
