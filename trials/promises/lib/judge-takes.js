// Judges the numbers and the own headlines of takes, in every sign-off of the run (promises N85 and N86).
const { name, study } = require('./judge-wire');
const { groupBy } = require('./util');

const numberOf = entry => entry.answer.fields?.take;

/** A story's takes are numbered from 1, in an order that real time allows. */
function judgeNumbers({ signOffs }, { taken }, check) {
  for (const [story, takes] of groupBy(taken.filter(entry => entry.isTake), entry => entry.story)) {
    const unanswered = signOffs.filter(entry => entry.story === story && entry.isTake && !entry.id && !/^422/.test(entry.refused));
    for (const entry of takes) {
      const number = Number(numberOf(entry));
      const others = takes.filter(other => other !== entry);
      check('N85', !others.some(other => numberOf(other) === numberOf(entry)), () => `${name(entry)} shares the number ${number} with another take`);
      check('N85', number >= 1 && number <= takes.length + unanswered.length, () => `${name(entry)} has the number ${number}, of only ${takes.length} takes`, 0);
      check('N85', !others.some(other => entry.acknowledged < other.sent && Number(numberOf(other)) < number), () => `${name(entry)} is numbered above a take that was sent after it was acknowledged`, 0);
      if (entry.after !== undefined) check('N85', number === entry.after + 1, () => `${name(entry)} was to come after take ${entry.after}, and is number ${number}`, 0);
    }
  }
}

function judgeTakes(record, { check }) {
  const known = study(record);
  judgeNumbers(record, known, check);
  for (const line of known.items.values()) {
    for (const entry of line) {
      const number = numberOf(entry);
      check('N85', number === numberOf(line[0]) && (number !== undefined) === Boolean(line[0].isTake), () => `${name(entry)} has the number ${number}, and its item began ${line[0].isTake ? `as take ${numberOf(line[0])}` : 'as no take'}`);
      if (entry.fields) check('N86', 'own-headline' in entry.answer.fields === Boolean(entry.ownHeadline), () => `${name(entry)} came back with own-headline ${entry.answer.fields['own-headline']}`, Number(Boolean(line[0].isTake)));
    }
  }
  for (const { who, items } of record.polls) {
    // A stop that a restore lists without its reason has no fields either.
    for (const [item, entry] of items.map(each => [each, known.byId.get(each.id)]).filter(([each, told]) => told?.reason === each.reason)) {
      const isSame = ['take', 'own-headline'].every(field => item.fields?.[field] === entry.answer.fields?.[field]);
      check('N85', isSame, () => `${who} was given ${name(entry)} as take ${item.fields?.take}, and its editor as ${numberOf(entry)}`, 0);
    }
  }
  for (const { id, node, altIds, headline } of record.fetches.filter(fetch => fetch.altIds && known.byId.has(fetch.id))) {
    const entry = known.byId.get(id);
    const number = numberOf(entry);
    if (!entry.fields) continue;
    check('N85', altIds.take === number && altIds.story === (number && entry.story), () => `${node} served ${name(entry)} with the altIds ${JSON.stringify(altIds)}`, 0);
    if (number) check('N86', headline === entry.fields.headline, () => `${node} served ${name(entry)} under the headline ${headline}`);
  }
}

module.exports = { judgeTakes };
