// What an operator watches through every fault: /ready, /api/cluster, /metrics and `tail` (promises N1, N69, D18 and D19).
const { createInterface } = require('node:readline');
const { STATUS_ONLY, callers } = require('./calls');
const { LAUNCHER, LIGHT_JVM, start } = require('./processes');
const { fact, record } = require('./record');
const { Random, now } = require('./util');

function tailTheHotStory(desk) {
  const child = start([LAUNCHER, 'tail', 'hot', '--dir', desk.cluster.dir], { log: 'tail', stdout: 'pipe', env: LIGHT_JVM });
  let [chars, isWhole, isWanted] = [[], true, true];
  createInterface({ input: child.stdout }).on('line', line => {
    const { at, deleted, inserted, more } = JSON.parse(line);
    // A long text cannot be spread into arguments.
    if (inserted.length > 5000) chars = [...chars.slice(0, at), ...inserted, ...chars.slice(at + deleted)];
    else chars.splice(at, deleted, ...inserted);
    isWhole = !more;
  });
  child.ended.then(status => isWanted && fact('D18', 'tail', `ended by itself (${status}): ${child.lastWords()}`, 'runs'));
  desk.keepDoing(400, async () => {
    await desk.rest(15_000);
    if (isWhole) record.views.push({ who: 'tail', story: 'hot', asked: now(), answered: now(), text: chars.join('') });
  });
  desk.atEnd(() => {
    fact('D18', "tail's last text", chars.join(''), record.checkpoints.findLast(({ story }) => story === 'hot').text);
    isWanted = false;
    child.kill('SIGTERM');
  });
}

async function startHealth(desk) {
  const { call } = await callers(desk, { admin: ['monitor'] });
  const random = new Random('health');
  const watch = (pause, kind, user, target, options) => desk.keepDoing(pause, () => { call({ kind }, random, user, target, options); });
  const counts = ({ json: { shortShards, nodes } }) => ({ short: shortShards.length, nodes: nodes.map(({ name, ready, homeOf, fitFor }) => ({ name, ready, homeOf, fitFor })) });
  watch(480, 'ready', 'stranger', '/ready', { timeout: 1000, ...STATUS_ONLY });
  watch(6000, 'cluster', 'monitor', '/api/cluster', { keep: counts });
  watch(6000, 'metrics', 'stranger', '/metrics', { keep: ({ text }) => text.match(/adder\d|secret|live-\d|[\u4e00-\u9fff]/)?.[0] });
  tailTheHotStory(desk);
}

module.exports = { startHealth };
