// Holds what nodes say of their health to the record of faults (health.js).
const { callsOf, told } = require('./judging');

/** A node goes by what it has heard in the last 2 s. */
const UNREADY_AFTER_MS = 2300;
const UNCOUNTED_AFTER_MS = 2500;

function judgeHealth(record, { check }) {
  const { faults, about: [{ nodes: racks = {} }] } = record;
  const hostOf = name => faults.find(({ node }) => node === name).host;
  const isGone = (name, from, to) => {
    const last = faults.findLast(({ node, at }) => node === name && at <= to);
    return last?.at < from && ['SIGSTOP', 'SIGKILL'].includes(last.what);
  };
  for (const call of callsOf(record, 'ready').filter(({ status }) => status)) {
    const from = call.asked - UNREADY_AFTER_MS;
    const cuts = faults.slice(faults.findLastIndex(({ what, at }) => what === 'heal' && at < call.answered) + 1).filter(({ what, at }) => what === 'cut' && at < from);
    const isSilent = name => isGone(name, from, call.answered) || cuts.some(({ senders, receivers }) => senders.includes(hostOf(name)) && receivers.includes(hostOf(call.node)));
    const inOtherRacks = Object.keys(racks).filter(name => /^n/.test(name) && racks[name] !== racks[call.node]);
    if (inOtherRacks.every(isSilent)) check('N1', call.status === 503, () => `${told(call)}, though that node heard no other rack`);
  }
  for (const call of callsOf(record, 'cluster').filter(({ status }) => status === 200)) {
    for (const { name, ready, fitFor, homeOf } of call.got.nodes.filter(node => isGone(node.name, call.asked - UNCOUNTED_AFTER_MS, call.answered))) {
      check('N69', !ready && fitFor === 0 && call.got.short >= homeOf, () => `${told(call)}, which counts the copies of the silent ${name}`);
    }
  }
  for (const call of callsOf(record, 'metrics').filter(({ status }) => status === 200)) check('D19', !call.got, () => `${told(call)}, which is from a story`);
}

module.exports = { judgeHealth };
