// Judges paging, filters and the queue of ready stories (lists.js).
const { INDEX_LAG_MS, callsOf, isAnswer, told, wasHarmed } = require('./judging');
const { groupBy } = require('./util');

const isWhole = ({ status, got }) => status === 200 && !got.partial;

function judgePaging(record, { check }) {
  for (const pages of groupBy(callsOf(record, 'page').filter(isAnswer), page => page.walk).values()) {
    const last = pages.at(-1);
    const { wanted } = last;
    for (const page of pages) {
      check('N40', page.status === 200 && page.got.rows.every(({ id }) => wanted.includes(id)), () => `${told(page)}, with a row that does not match or is restricted`);
      if (isWhole(page)) check('N40', page.got.count === wanted.length, () => `${told(page)}, and the count should be ${wanted.length}`, 0);
    }
    const rows = pages.filter(isWhole).flatMap(page => page.got.rows);
    const ids = new Set(rows.map(({ id }) => id));
    check('N41', ids.size === rows.length && rows.every((row, i) => !(row.changedAtMillis > rows[i - 1]?.changedAtMillis)), () => `${told(last)}, after a story came twice or out of order`);
    const missing = wanted.filter(id => !ids.has(id));
    if (pages.every(isWhole) && last.got.cursor === null) check('N41', missing.length === 0, () => `${told(last)}, and no page had ${missing}`);
  }
}

function judgeQueue(record, { check }) {
  const histories = [...groupBy(callsOf(record, 'hand-in'), change => change.story)].map(([story, changes]) => [{ story, isReady: false, sent: 0 }, ...changes]);
  for (const call of callsOf(record, 'queue').filter(isWhole)) {
    const { asked, answered, got: { count, stories } } = call;
    const wasTrueSince = time => histories.every(changes => changes.some(({ story, isReady, sent }, i) => sent < answered && !(changes[i + 1]?.answered < time) && isReady === stories.includes(story)));
    check('N42', count === stories.length && wasTrueSince(asked - INDEX_LAG_MS), () => `${told(call)}, which was not the queue in the last 3 s`);
    if (!wasHarmed(record, call)) check('N42', wasTrueSince(answered - 2 * INDEX_LAG_MS), () => `${told(call)}, so its wait outlasted a change`, 0);
  }
}

module.exports = { judgePaging, judgeQueue };
