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

/** Whether a line was cut, or two nodes were dead or paused at once, at any moment between two times. */
function mayHaveLackedTwoHomes({ faults }, from, to) {
  const away = new Set();
  let isCut = false;
  for (const { what, node, at } of faults.filter(fault => fault.at < to)) {
    if (at > from && (isCut || away.size > 1)) return true;
    if (node === undefined) isCut = what === 'cut';
    else if (['start', 'SIGCONT'].includes(what)) away.delete(node);
    else away.add(node);
  }
  return isCut || away.size > 1;
}

module.exports = { INDEX_LAG_MS, callsOf, clip, differ, isAnswer, isInCalm, mayHaveLackedTwoHomes, told, tries, wasHarmed };
