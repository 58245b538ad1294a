// Two disks of a shard are lost with sign-offs that only they have. An operator runs `cluster recover`, editors go on, an admin confirms, and one disk then comes back.
// Saved edits are rightly lost, so this has a cluster and a book of its own (promises 18, 19 and D12).
const fs = require('node:fs');
const { Cluster } = require('./cluster');
const { confirmLoss, restrictStories } = require('./confirm');
const { readWire } = require('./customers');
const { noteIn, receive } = require('./delivery');
const { Desk } = require('./desk');
const { Host } = require('./laptops');
const { Service, command, quillhouse } = require('./processes');
const { fact, record } = require('./record');
const { Random, each, now, sleep } = require('./util');
const { hireEditors } = require('./wire');

/** Embargoes: none, one that ends about when the disks are lost, and one that outlasts the rebuild. */
const EMBARGOES_MS = [0, 25_000, 70_000];
/** What only the lost disks have, and what an editor sends between the rebuild and the disk's return. Two texts cross, so one is refused. */
const SCENES = EMBARGOES_MS.flatMap(embargo => [[], ['kill'], ['hold'], ['update', 'correction'], ['update', 'kill']]
  .flatMap(lost => [undefined, 'correction', 'kill'].map(later => ({ embargo, lost, later }))));

async function loseAndRebuild(desk, name, random, lostOf) {
  const { book, cluster, editors, network, pushes } = desk;
  const scenes = await each(SCENES, async (scene, i) => {
    const [story, editor, rival] = [`${name}-${i}`, editors[i % 4], editors[(i + 1) % 4]];
    await editor.laptop.open(story);
    if (scene.embargo) await editor.embargo(story, scene.embargo);
    let first; // One that is dated before an earlier rebuild gets 410.
    for (let tries = 0; !first && tries < 10; tries++) first = await editor.release(story);
    const proofs = [];
    for (const kind of scene.lost) proofs.push(await editor.draft(story, kind));
    return { ...scene, story, editor, rival, first, proofs };
  });
  const [survivor, ...homes] = random.shuffle(await cluster.homesOf(scenes[0].story));
  const [behind, lost] = [cluster.rack(survivor.rack), lostOf(homes)];
  const stories = await restrictStories(cluster, `${name}-restricted`, [survivor, ...homes]);
  const loss = { safe: now() };
  book.losses.push(loss);
  await sleep(5000);

  network.cut(behind.map(node => node.place), cluster.nodes.filter(node => !behind.includes(node)).map(node => node.place));
  desk.shunned = behind;
  await each(scenes, ({ story, editor, rival, first, proofs, lost: kinds }) => each(kinds, (kind, i) => [editor, rival][i].signOff(story, kind, first, proofs[i])));
  await sleep(1500);
  await each(lost, node => node.kill());
  loss.lost = now();
  fs.renameSync(homes[0].data, `${homes[0].data}.snapshot`);
  await each(lost, node => node.wipe());
  network.heal();
  desk.shunned = [];
  await each(lost, node => node.start());
  await sleep(5000);
  for (const node of cluster.nodes) {
    const { status } = await node.http(`/api/stories/${scenes[0].story}/text`);
    if (status !== 0) fact('D12', `${node.name} is asked for a story that has lost two disks`, status, 503);
  }
  loss.rebuilding = now();
  const { status, stdout, stderr } = await command(['cluster', 'recover', '--dir', cluster.dir, '--keep-tokens']);
  fact('D12', 'cluster recover', status === 0 || stdout + stderr, true);
  fact('N83', 'cluster recover names confirm', /quillhouse confirm/.test(stdout + stderr), true);
  fact('D12', 'every shard has three copies within 90 s of a rebuild', await cluster.whole(90_000), true);
  loss.rebuilt = now();

  // Half of the refused requests come again, as held-up retries would.
  await each(book.signOffs.filter(entry => entry.refused && entry.sent > loss.safe && random.chance(0.5)), entry => Object.assign(entry, { repeatedAfterLoss: true }).repeat());
  await each(scenes.filter(scene => scene.later), async ({ story, editor, later }) => {
    const [item] = (await editor.get(story, 'sign-offs'))?.items ?? [];
    if (item && item.state !== 'killed') await editor.signOff(story, later, { id: [item.latest].flat()[0] }, await editor.draft(story, later));
  });

  await confirmLoss(cluster, { label: `${name}-rebuild`, book, stories, safe: loss.safe, since: loss.rebuilt, pushes });
  loss.confirmed = now();

  await homes[0].kill();
  await homes[0].rollBack();
  loss.returned = now();
  await homes[0].start();
  fact('D12', 'every shard has three copies within 90 s of a lost disk\'s return', await cluster.whole(90_000), true);
  await each(scenes, ({ editor, story }) => editor.laptop.close(story));
}

/** First two homes of one story lose their disks, and then two whole racks do, which takes the feed's copies too. */
async function rebuild(network) {
  const random = new Random('rebuild');
  const book = { signOffs: [], polls: [], fetches: [], lists: [], losses: [] };
  const cluster = await Cluster.init('rebuilt', 'w', 6, network, { replaceAfter: '1h' });
  await cluster.startAll();
  await cluster.whole(120_000);
  const desk = Object.assign(new Desk(), { book, cluster, network, pushes: [], side: new Host('rebuilt-side', cluster) });
  record.rebuilds.push(book);
  await quillhouse('customer', 'set', 'sports', '--dir', cluster.dir, '--desk', 'sport', '--push', await receive(noteIn(desk.pushes)));
  const deliverer = new Service('rebuilt-deliverer', 32, ['deliver', '--dir', cluster.dir]);
  await hireEditors(desk);
  await loseAndRebuild(desk, 'homes', random, homes => homes);
  await loseAndRebuild(desk, 'racks', random, homes => homes.flatMap(home => cluster.rack(home.rack)));
  await sleep(5000);
  await desk.finish();
  await readWire(book, cluster, 'newcomer', desk.customers);
  book.read = now();
  for (const entry of book.signOffs.filter(({ id }) => id)) await desk.editors[0].snoop(entry);
  await each([...cluster.nodes, desk.side, deliverer], one => one.kill());
}

module.exports = { rebuild };
