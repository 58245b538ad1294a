// Judges searches and filters whose answers are known, and the two options of a sign-off (filters.js).
const { name, study } = require('./judge-wire');
const { callsOf, isAnswer, told } = require('./judging');
const { groupBy } = require('./util');

function judgeSifting(record, check) {
  for (const call of callsOf(record, 'sift').filter(isAnswer)) {
    const { promise, status, got, wanted } = call;
    if (status === 200 && got.partial) continue;
    const isRight = status === 200 && String([...got.ids].sort()) === String([...wanted].sort());
    check(promise, isRight, () => `${told(call)}, and should have found ${wanted.length > 3 ? `${wanted.length} stories` : wanted.join(' and ') || 'nothing'}`);
  }
}

function judgeOptions(record, check) {
  const { taken, byId } = study(record);
  for (const [story, releases] of groupBy(taken.filter(entry => entry.options?.onlyItem), entry => entry.story)) {
    check('N95', releases.length === 1, () => `${story} went out ${releases.length} times as its only item`);
  }
  const copies = [
    ...taken.map(({ id, answer }) => ({ id, how: 'was answered', ...answer.fields })),
    ...record.polls.filter(poll => !poll.covers).flatMap(({ items }) => items.map(({ id, fields }) => ({ id, how: 'was listed', ...fields }))),
    ...record.fetches.filter(fetch => fetch.pubStatus && !record.backups.some(({ reader }) => reader === fetch.who)).map(fetch => ({ ...fetch, how: 'was served' })),
  ];
  for (const { id, how, slug, headline } of copies) {
    const entry = byId.get(id);
    const isBare = entry?.options?.withoutHeadline;
    if (isBare !== undefined) check('N95', !slug === isBare && !headline === isBare, () => `${name(entry)} ${how} with the slug ${slug} and the headline ${headline}, and withoutHeadline was ${isBare}`);
  }
}

function judgeFilters(record, { check }) {
  judgeSifting(record, check);
  judgeOptions(record, check);
}

module.exports = { judgeFilters };
