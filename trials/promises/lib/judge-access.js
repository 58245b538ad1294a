// Judges changes of lists, what their guest was shown, and a reporter's embargoes (access.js).
const { callsOf, isAnswer, told } = require('./judging');
const { groupBy } = require('./util');

function judgeAccess(record, { check }) {
  const answered = kind => callsOf(record, kind).filter(isAnswer);
  const guestReads = answered('guest-read');
  for (const read of guestReads) check(read.barredBy ?? 'N62', read.status === (read.barredBy ? 404 : 200), () => `${told(read)}, and is ${read.barredBy ? 'not ' : ''}on its list`);
  for (const list of answered('guest-list').filter(({ barredBy }) => barredBy)) check('N59', list.got.count === 0 && list.got.rows === 0, () => `${told(list)}, and is not on its list`);

  const changesOf = groupBy(callsOf(record, 'set-access'), change => change.story);
  for (const change of answered('set-access')) {
    const rivals = changesOf.get(change.story).filter(other => other !== change && other.step === change.step && !other.isStale);
    const hasRival = rivals.some(({ status }) => status !== 412);
    if (change.status === 200 && !change.isStale) check('N62', !rivals.some(({ status }) => status === 200), () => `${told(change)}, and so did another change with its tag`, 0);
    check('N62', change.status === 412 ? change.isStale || hasRival : change.status === 200 && !change.isStale, () => `${told(change)} with ${change.isStale ? 'a stale' : 'the latest'} tag`);
  }
  for (const read of answered('access')) {
    check('N62', read.status === 200, () => `${told(read)}, though every list lets them read it`, 0);
    const changes = changesOf.get(read.story) ?? [];
    const last = changes.findLast(change => change.status === 200 && change.answered < read.asked);
    if (read.status !== 200 || !last || changes.some(change => change.step > last.step && change.sent < read.answered)) continue;
    check('N62', `step${last.step}` in read.got.users, () => `${told(read)}, after step ${last.step} was acknowledged`);
  }

  for (const audit of answered('audit').filter(({ status }) => status === 200)) {
    const has = (user, action) => audit.got.some(line => line.user === user && line.action === action);
    const wasRead = guestReads.some(read => read.story === audit.story && read.status === 200);
    check('N64', has('keyholder', 'change') && (!wasRead || (has('guest', 'read') && has('keyholder', 'share'))), () => `${told(audit)}, which lacks a change, a read or a share`);
    check('N64', audit.got.every((line, i) => !(Date.parse(line.at) < Date.parse(audit.got[i - 1]?.at))), () => `${told(audit)}, which is out of order`, 0);
  }
  for (const read of answered('embargo')) {
    check('N58', read.got.embargo === read.embargo && [undefined, read.got.text].includes(read.savedText), () => `${told(read)}, not the editor's embargo with the reporter's words`);
  }
}

module.exports = { judgeAccess };
