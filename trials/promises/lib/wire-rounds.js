// Rounds that are aimed at the wire (promises 18 and 19).
const { fact, record } = require('./record');
const { Random, each, now, range, sleep, within } = require('./util');

const EMBARGO_MS = 14_000;
const PAIRS = [['update', 'update'], ['update', 'correction'], ['correction', 'correction'], ['update', 'hold']];
const SCENES = [...PAIRS.flatMap(pair => [[pair, 'kill'], [pair, 'hold']]), [['update', 'hold']], [['update', 'kill']], [['update', 'update']], [['kill', 'kill']], [['hold', 'hold']], [['hold', 'kill']]];

function wireRounds(desk) {
  const { cluster, editors, network } = desk;
  const random = new Random('crossings');
  const [writer] = editors;

  /** Releases a story under embargo, plays a scene, and has a customer ask for everything once the embargo has ended. */
  async function underEmbargo(story, ms, scene) {
    await writer.laptop.open(story);
    const embargo = await writer.embargo(story, ms);
    const first = await writer.release(story);
    if (first) await scene(first, embargo);
    await sleep(embargo + 500 - now());
    await each(record.signOffs.filter(entry => entry.story === story && entry.id), entry => writer.snoop(entry));
    await writer.laptop.close(story);
  }

  const cross = (story, [kinds, ending]) => underEmbargo(story, EMBARGO_MS, async first => {
    const proofs = [await writer.draft(story, kinds[0]), await writer.draft(story, kinds[1])];
    const taken = (await each(kinds, (kind, i) => editors[i].signOff(story, kind, first, proofs[i]))).filter(Boolean);
    if (ending) await editors[2].signOff(story, ending, random.pick([first, ...taken]));
  });

  return {
    // Two editors' sign-offs of embargoed items cross while a node restarts. A kill or a hold then names any of the item's sign-offs.
    'crossed-sign-offs': { async run() {
      const [node] = (desk.harmed = [random.pick(cluster.nodes)]);
      await Promise.all([sleep(random.int(200, 1500)).then(() => node.kill()).then(() => node.start()), ...SCENES.map((scene, i) => cross(`crossed${record.rounds.length}-${i}`, scene))]);
    } },

    // Items are stopped in the last moments of their embargoes. Just then one node freezes, and one of another rack is cut off.
    'late-stops': { async run() {
      const [frozen, cut] = (desk.harmed = random.shuffle(await cluster.homesOf('hot')).slice(1));
      const middle = Math.ceil((Date.now() + EMBARGO_MS) / 1000) * 1000 - performance.timeOrigin;
      await Promise.all([
        sleep(middle - 60 - now()).then(async () => {
          frozen.pause();
          await sleep(1000);
          network.cut([cut.place], cluster.nodes.filter(node => node !== cut).map(node => node.place));
          await sleep(1500);
          frozen.resume();
          await sleep(1500);
          network.heal();
        }),
        ...range(24).map(i => underEmbargo(`late${record.rounds.length}-${i}`, middle - now() + 1000 * (i % 4) - 2900, async (first, embargo) => {
          const kind = random.pick(['kill', 'kill', 'hold', 'update']);
          const proof = await writer.draft(first.story, kind);
          await sleep(embargo - now() - random.int(0, 250));
          await editors[i % 4].signOff(first.story, kind, first, proof);
        })),
      ]);
    } },

    // Each of two sets of homes is down in turn, so one of them has the feed's volume if there are six nodes. A story of the other is released and killed.
    'wire-without-a-triple': { needs: cluster.nodes.length >= 6, prepare: () => cluster.balanced(), async run() {
      let down = await cluster.homesOf('hot');
      for (const turn of range(2)) {
        const [story] = await cluster.storiesAt(`spared${record.rounds.length}-${turn}-`, 1, homes => !homes.some(node => down.includes(node)));
        if (!story) return void console.log('          no story has three other homes');
        const spared = await cluster.homesOf(story);
        await writer.laptop.open(story);
        const proof = await writer.draft(story);
        await each(down, node => node.kill());
        let kill;
        const sending = writer.signOff(story, 'release', undefined, proof).then(async first => { kill = first && await editors[1].signOff(story, 'kill', first); });
        const isListed = () => kill && record.polls.slice(-100).some(poll => poll.items.some(item => item.id === kill.id));
        fact(19, `${story} is released and killed, and a customer has the kill, within 20 s while ${down.map(node => node.name)} are down`, await within(20_000, isListed), true);
        await each(down, node => node.start());
        await sending;
        await writer.laptop.close(story);
        if (turn === 0) await cluster.whole(90_000);
        down = spared;
      }
    } },
  };
}

module.exports = { wireRounds };
