// A round that times kills, from the editor to a waiting customer, while all three homes of other stories are down (target F1).
const { record } = require('./record');
const { Random, each, now, range, sleep, within } = require('./util');

/** When each kill is sent, after those homes have died. */
const DELAYS_MS = [0, 700, 2000, 4000];
const PATIENCE_MS = 20_000;

function urgentKills(desk) {
  const { cluster, editors } = desk;
  const random = new Random('urgent-kills');

  /** A customer who waits at the end of the feed, on any of `nodes`. `listed` says when it first got each sign-off. */
  async function waitingCustomer(nodes) {
    const self = { listed: new Map(), isWaiting: true };
    let cursor = 'recent';
    const poll = async () => {
      const answer = await random.pick(nodes).http(`/api/wire?cursor=${encodeURIComponent(cursor)}&wait=2`, { token: desk.snooper });
      if (answer.status !== 200) return sleep(20);
      ({ cursor } = answer.json);
      for (const { id } of answer.json.items) if (!self.listed.has(id)) self.listed.set(id, answer.answered);
      return !answer.json.more;
    };
    await within(PATIENCE_MS, poll);
    (async () => { while (self.isWaiting) await poll(); })();
    return self;
  }

  /** Gives the homes of the first story that it killed. */
  async function killWithout(down, prefix) {
    const spared = cluster.nodes.filter(node => !down.includes(node));
    const stories = await cluster.storiesAt(prefix, DELAYS_MS.length, homes => homes.every(node => spared.includes(node)));
    if (stories.length === 0) return void console.log('          no story has three other homes');
    const items = await each(stories, async (story, i) => { await editors[i].laptop.open(story); return editors[i].release(story); });
    const [customer, homes] = await Promise.all([waitingCustomer(spared), cluster.homesOf(stories[0])]);
    desk.shunned = down;
    await each(down, node => node.kill());
    const died = now();
    await each(items, async (item, i) => {
      await sleep(DELAYS_MS[i]);
      const entry = { story: item.story, down: down.map(node => node.name), died, sent: now() };
      editors[i].signOff(item.story, 'kill', item).then(kill => Object.assign(entry, { id: kill?.id, attempts: kill?.attempts }));
      await within(PATIENCE_MS, () => customer.listed.has(entry.id));
      record.urgentKills.push(Object.assign(entry, { listed: customer.listed.get(entry.id) }));
    });
    customer.isWaiting = false;
    await each(down, node => node.start());
    desk.shunned = [];
    await each(stories, (story, i) => editors[i].laptop.close(story));
    return homes;
  }

  return {
    // Two sets of homes take turns, so with six nodes one of them has the feed's volume.
    'urgent-kills': { needs: cluster.nodes.length >= 6, prepare: () => cluster.balanced(), async run() {
      let down = await cluster.homesOf('hot');
      for (const turn of range(2)) {
        if (turn > 0) await cluster.whole(90_000);
        down &&= await killWithout(down, `urgent${record.rounds.length}-${turn}-`);
      }
    } },
  };
}

module.exports = { urgentKills };
