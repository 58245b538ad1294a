// What the judges share.
const { seconds } = require('./util');

const INDEX_LAG_MS = 3000;

const isAnswer = ({ status }) => ![undefined, 0, 503].includes(status);
const clip = text => JSON.stringify(text?.length > 150 ? `${text.slice(0, 150)}…` : text);
const tries = attempts => attempts.map(({ node, status }) => `${node}:${status ?? '-'}`).join(' ');
const differ = (a, b) => JSON.stringify(Object.entries(a ?? {}).sort()) !== JSON.stringify(Object.entries(b ?? {}).sort());
/** Whether a request fell within a round that has no fault. */
const isInCalm = (rounds, asked, answered) => rounds.some(({ label, from, healed }) => / calm$/.test(label) && asked > from && answered < healed);
const callsOf = ({ calls }, kind) => calls.filter(call => call.kind === kind);
const told = ({ kind, story, what, user, node, asked, status, got, attempts = [] }) =>
  `${[story, what ?? kind].filter(Boolean).join(', ')}: ${node} at ${seconds(asked)}${attempts.length > 1 ? ` (${tries(attempts.slice(-6))})` : ''} gave ${user} ${status} ${JSON.stringify(got)?.slice(0, 200)}`;

/** Whether the node that was asked was dead or paused at any moment of a request. */
function wasHarmed({ faults }, { node, asked, answered }) {
  const last = faults.findLast(fault => fault.node === node && fault.at < answered);
  return last !== undefined && (last.at > asked || !['start', 'SIGCONT'].includes(last.what));
}

/** Whether a running node lacked nodes of two racks, dead, paused or cut from it, at any moment between two times. */
function mayHaveLackedTwoHomes({ faults, about: [{ nodes: rackOf }] }, from, to) {
  const [hostOf, away] = [new Map(), new Set()];
  let cuts = [];
  const isCut = (one, other) => cuts.some(({ senders, receivers }) => senders.includes(hostOf.get(one)) && receivers.includes(hostOf.get(other)));
  const racksLackedBy = node => new Set([...hostOf.keys()].filter(other => away.has(other) || isCut(node, other) || isCut(other, node)).map(other => rackOf[other]));
  const isLacking = () => [...hostOf.keys()].some(node => !away.has(node) && racksLackedBy(node).size > 1) || away.size === hostOf.size;
  for (const fault of faults.filter(({ at }) => at < to)) {
    const { what, node, host, at } = fault;
    if (at > from && isLacking()) return true;
    if (node === undefined) cuts = what === 'cut' ? [...cuts, fault] : [];
    else if (['start', 'SIGCONT'].includes(what)) away.delete(node);
    else away.add(node);
    if (host) hostOf.set(node, host);
  }
  return isLacking();
}

module.exports = { INDEX_LAG_MS, callsOf, clip, differ, isAnswer, isInCalm, mayHaveLackedTwoHomes, told, tries, wasHarmed };
