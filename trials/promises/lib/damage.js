// Rounds that damage one node's files (promises 2, 12 and 14). They know only that its write-ahead log is `store/NUMBER.log`.
const fs = require('node:fs');
const path = require('node:path');
const { run, scratch } = require('./processes');
const { fact, record } = require('./record');
const { naming } = require('./scripts');
const { Random, now, sleep, within } = require('./util');

function newestLog(node) {
  const store = path.join(node.data, 'store');
  const file = path.join(store, fs.readdirSync(store).filter(name => /^\d+\.log$/.test(name)).sort().at(-1));
  return { file, size: fs.statSync(file).size };
}

function flipBit(file, at) {
  const [fd, byte] = [fs.openSync(file, 'r+'), Buffer.alloc(1)];
  fs.readSync(fd, byte, 0, 1, at);
  fs.writeSync(fd, Buffer.of(byte[0] ^ 1), 0, 1, at);
  fs.closeSync(fd);
}

async function copy(from, to) {
  const { status, stderr } = await run(['cp', '-a', from, to]);
  if (status !== 0) throw new Error(`cannot copy ${from}: ${stderr}`);
}

function damage(desk) {
  const { cluster } = desk;
  const random = new Random('damage');

  /**
   * Only two homes have some texts. `harm(file, at)` spoils the log of one from before it had them.
   * The other freezes, and so does every node that could tell that this disk has gone back.
   * The texts come by PUT, so that no laptop can hide a loss by sending them again.
   */
  async function spoilWitness(harm) {
    const homes = random.shuffle(await cluster.homesOf('hot'));
    const [, lost, behind] = (desk.harmed = homes);
    const frozen = cluster.nodes.filter(node => node !== lost && node !== behind);
    const stories = await cluster.storiesAt(`damaged${record.rounds.length}-`, 6, found => found.every(node => homes.includes(node)));
    const tags = {};
    const put = async (story, body) => {
      const { status, headers } = await lost.insist(`/api/stories/${story}/text`, { method: 'PUT', headers: naming(tags[story]), body }, 8000);
      tags[story] = headers?.etag;
      return status === 200;
    };
    for (const story of stories) await put(story, 'The verdict:');
    await sleep(500);
    await behind.kill();
    const before = newestLog(lost);
    await sleep(1500);
    const saved = [];
    await Promise.all(stories.map(async story => (await put(story, 'The verdict: not guilty')) && saved.push(story)));
    for (const node of frozen) node.pause();
    await lost.kill();
    const { file, size } = newestLog(lost);
    harm(file, Math.max(0, Math.min(size - 1, (file === before.file ? before.size : 0) + random.int(0, 200))));
    lost.lostDiskAt = now();
    await Promise.all([lost.start(), behind.start()]);
    const read = (nodes, patience) => Promise.all(saved.map(async story => {
      const { status, text, node } = await random.pick(nodes).insist(`/api/stories/${story}/text`, { timeout: patience ? 8000 : 1000 }, patience);
      if (patience || ![0, 503].includes(status)) fact(patience ? 2 : 12, `${story} on ${node}, after the log of ${lost.name} was damaged`, text, 'The verdict: not guilty');
    }));
    await within(6000, async () => void (await read([lost, behind], 0)), 200);
    for (const node of frozen) node.resume();
    return { others: stories, afterwards: () => read(homes, 20_000) };
  }

  return {
    'flipped-bit': { run: () => spoilWitness(flipBit) },
    'cut-log': { run: () => spoilWitness(fs.truncateSync) },

    // The old files come back, and the newer ones stay. Each start moves the log into a table.
    'copied-over': { async run() {
      const [node] = (desk.harmed = [random.pick(await cluster.homesOf('hot'))]);
      const backup = scratch(`${node.name}.copy${record.rounds.length}`);
      for (const whileStopped of [() => copy(node.data, backup), () => {}, () => copy(`${backup}/.`, node.data)]) {
        await sleep(2500);
        await node.kill();
        await whileStopped();
        await node.start();
      }
      node.lostDiskAt = now();
    } },
  };
}

module.exports = { damage };
