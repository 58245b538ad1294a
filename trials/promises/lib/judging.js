// What the judges share.
const clip = text => JSON.stringify(text?.length > 150 ? `${text.slice(0, 150)}…` : text);
const tries = attempts => attempts.map(({ node, status }) => `${node}:${status ?? '-'}`).join(' ');
const differ = (a, b) => JSON.stringify(Object.entries(a ?? {}).sort()) !== JSON.stringify(Object.entries(b ?? {}).sort());
/** Whether a request fell within a round that has no fault. */
const isInCalm = (rounds, asked, answered) => rounds.some(({ label, from, healed }) => / calm$/.test(label) && asked > from && answered < healed);

module.exports = { clip, differ, isInCalm, tries };
