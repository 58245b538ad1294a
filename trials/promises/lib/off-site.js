// `backup --follow` runs through every fault, until a round destroys the site. Its folder is restored at the end of the run (promise 24, target F2).
const fs = require('node:fs');
const { Service, scratch } = require('./processes');
const { fact, record } = require('./record');
const { Random, each, now, sleep, within } = require('./util');

/** The follower is killed this often, and must take up its folder again. */
const CRASH_EVERY_MS = 100_000;

function offSite(desk) {
  const { cluster } = desk;
  const random = new Random('off-site');
  const folder = scratch('off-site');
  const log = () => fs.readFileSync(scratch('follower.log'), 'utf8');
  let [follower, crashes, restarted] = [];
  let logAtStart = 0;

  return {
    // The nodes then come back, so that the run can go on. The folder stays as the fire left it.
    'site-lost': { begin() {
      follower = new Service('follower', 24, ['backup', folder, '--follow', '--dir', cluster.dir]);
      crashes = setInterval(() => { restarted = follower.kill().then(() => { logAtStart = log().length; follower.launch(); }); }, CRASH_EVERY_MS);
    }, async prepare() {
      clearInterval(crashes);
      await restarted;
      fact(24, 'the follower has caught up within 60 s', await within(60_000, () => log().includes('has caught up', logAtStart), 200), true);
    }, async run() {
      await sleep(random.int(5000, 8000));
      const destroyed = now();
      await each([...cluster.nodes, follower], one => one.kill());
      record.backups.push({ reader: 'off-site', file: folder, destroyed, ended: now() });
      await cluster.startAll();
    } },
  };
}

module.exports = { offSite };
