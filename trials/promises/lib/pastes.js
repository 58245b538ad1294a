// Rounds with large pastes: more of them than a node keeps in memory, and one over a slow line.
const { startLaptops } = require('./laptops');
const { fact, record } = require('./record');
const { Random, now, range, sha256, sleep, within } = require('./util');

const LARGE = 3_900_000;
/** Each takes 5.7 MB, and a node with the default heap keeps about 44 of them in memory. */
const LARGE_PASTES = 64;
const MISSED_PASTES = 8;
const SLOW_KBIT = 96;
/** The line carries what it has to in about 10 s. */
const SLOW_LIMIT_MS = 60_000;

function prose(length, random) {
  const words = range(5000).map(() => String.fromCharCode(...range(random.int(2, 9)).map(() => random.int(97, 122))));
  return range(Math.ceil(length / 5)).map(() => random.pick(words)).join(' ').slice(0, length);
}

function pastes(desk) {
  const { cluster, network } = desk;
  const random = new Random('pastes');

  return {
    // One home misses some pastes, and runs in fits while it fetches them. All stay open through one node. Then that home restarts.
    'large-pastes': { async prepare() {
      const name = `large${record.rounds.length}-`;
      this.text = prose(LARGE - 100, random);
      [this.slow, this.gateway] = random.shuffle(await cluster.homesOf('hot'));
      this.host = await desk.host(name);
      const laptops = await startLaptops(name, LARGE_PASTES / 2, [this.host], { side: true, optionsOf: () => ({ servers: [this.gateway.url], only: true }) });
      const missed = await cluster.storiesAt(`${name}missed`, MISSED_PASTES, homes => homes.includes(this.slow));
      this.entries = range(LARGE_PASTES).map(i => ({ story: missed[i] ?? `${name}${i}`, laptop: laptops[i % laptops.length] }));
    }, async run() {
      const { entries, slow, text } = this;
      desk.harmed = [slow];
      const paste = async ({ story, laptop }) => {
        await laptop.open(story);
        await laptop.type(story, `${story} ${text}`);
        fact(3, `a paste of ${LARGE} characters in ${story} is saved within 60 s`, await laptop.saved(story, 60_000), true);
      };
      for (let i = 0; i < MISSED_PASTES; i += 2) {
        slow.pause();
        await sleep(4500);
        await Promise.all(entries.slice(i, i + 2).map(paste));
        for (const _ of range(10)) {
          slow.resume();
          await sleep(random.int(30, 90));
          slow.pause();
          await sleep(random.int(40, 120));
        }
        slow.resume();
        await sleep(1500);
      }
      for (let i = MISSED_PASTES; i < entries.length; i += 2) await Promise.all(entries.slice(i, i + 2).map(paste));
      await sleep(5000);
      await slow.kill();
      await slow.start();
      // These stories are not among those that are polled, since fetching 750 MB would itself take the five seconds.
      return { afterwards: async () => {
        await sleep(5000);
        const from = now();
        const keys = await Promise.all(entries.map(({ story, laptop }) => laptop.type(story, '!', { at: 0 })));
        await within(90_000, () => keys.every(key => key.saved));
        for (const { story, saved } of keys) fact(7, `one key in ${story}, with nobody else typing`, saved < from + 5000 || `saved after ${Math.round(saved - from)} ms`, true);
        await sleep(5000);
        for (const { story } of entries) {
          await Promise.all((await cluster.homesOf(story)).map(async node => {
            const { status, bytes } = await node.insist(`/api/stories/${story}/text?copy=local`);
            fact(6, `the large paste ${story} on its home ${node.name}`, status === 200 ? sha256(bytes) : `answered ${status}`, sha256(`!${story} ${text}`));
          }));
        }
        await desk.dismiss(this.host);
      } };
    } },

    // One laptop pastes 200,000 characters over a slow line, while another catches up with as many. A node dies meanwhile.
    'slow-line': { async prepare() {
      const name = `train${record.rounds.length}-`;
      this.host = await desk.host(name);
      this.laptops = await startLaptops(name, 2, [this.host], { side: true, optionsOf: i => (i === 0 ? { servers: [desk.balancerUrl], only: true } : {}) });
      [this.colleague] = await startLaptops(`${name}desk`, 1, [desk.desks[0]], { side: true });
    }, async run() {
      const { colleague, host, laptops: [sender, reader] } = this;
      const [up, down] = [sender.name, reader.name];
      const text = prose(200_000, random);
      await Promise.all([sender.open(up), reader.open(down), colleague.open(up), colleague.open(down)]);
      network.slowLine(host.place, SLOW_KBIT);
      await Promise.all([sender.type(up, text), colleague.type(down, text), reader.type(down, 'A key. ')]);
      const has = async (laptop, story, length) => (await laptop.length(story)) === length;
      const [node] = (desk.harmed = [cluster.node(sender.node) ?? cluster.nodes[0]]);
      await Promise.all([
        sleep(2000).then(() => node.kill()).then(() => node.start()),
        within(SLOW_LIMIT_MS, async () => sender.unsaved(up) === 0 && has(colleague, up, text.length), 200).then(done => fact(3, `a paste over a slow line of ${SLOW_KBIT} kbit/s reaches a colleague within 60 s`, done, true)),
        within(SLOW_LIMIT_MS, async () => reader.unsaved(down) === 0 && has(reader, down, text.length + 7), 200).then(done => fact(7, `a laptop on a slow line of ${SLOW_KBIT} kbit/s catches up and saves within 60 s`, done, true)),
      ]);
      network.fastLine(host.place);
      return { others: [up, down], async afterwards() {
        fact(4, `the paste ${up}, sent over a slow line`, sha256((await node.insist(`/api/stories/${up}/text`)).bytes), sha256(text));
        await colleague.stop();
        await desk.dismiss(host);
      } };
    } },
  };
}

module.exports = { pastes };
