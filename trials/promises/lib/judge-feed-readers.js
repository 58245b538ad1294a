// Judges what only feed-readers.js asks for. Its polls that wait or begin at `recent` are judged with all others, in judge-wire.js.
const { isStop, judgeGiven, judgeStatus, name, study } = require('./judge-wire');
const { callsOf, isAnswer, told } = require('./judging');
const { groupBy, seconds } = require('./util');

const STATE_AFTER = { kill: 'killed', hold: 'held' };
const lettersOf = html => html.replace(/<[^>]*>|\s/g, '').replaceAll('&lt;', '<').replaceAll('&gt;', '>').replaceAll('&amp;', '&');

function judgeUnchanged({ polls, switcherPolls }, _known, check) {
  for (const [id, copies] of groupBy([...polls, ...switcherPolls].filter(poll => !poll.covers).flatMap(poll => poll.items).filter(item => item.digest), item => item.id)) {
    check('N50', copies.every(({ digest }) => digest === copies[0].digest), () => `${id} was listed in two forms`);
    check('N50', !copies.some(copy => copy.showsVersion || copy.withdrawn), () => `${id} was listed with its version, or as withdrawn`, 0);
  }
}

function judgeOtherFormats(record, known, check) {
  for (const fetches of groupBy(callsOf(record, 'format').filter(isAnswer), ({ id, what }) => id + what).values()) {
    const [entry, first] = [known.byId.get(fetches[0].id), fetches.find(({ status }) => status === 200)];
    for (const fetch of entry ? fetches : []) {
      judgeStatus(entry, fetch, record, known, check);
      if (fetch.status !== 200) continue;
      const { sha256, html } = fetch.got;
      check('N51', sha256 === first.got.sha256 && (html === undefined || lettersOf(html) === entry.text.replace(/\s/g, '')), () => `${told(fetch)}, which is not what was approved`);
    }
  }
}

function judgeListsByAfter(record, known, check) {
  const signOffsOf = groupBy(known.taken, entry => entry.story);
  for (const reads of groupBy(callsOf(record, 'sign-offs').filter(({ status }) => status === 200), read => read.walk).values()) {
    const [seen, items] = [new Map(), new Map()];
    for (const read of reads) {
      const { story, asked, answered, got } = read;
      for (const signOff of got.signOffs) seen.set(signOff.id, signOff);
      for (const item of got.items) items.set(item.uri, item);
      const isSeen = ({ id, answer: { follows } }) => seen.has(id) && (!follows || seen.get(follows)?.followedBy.includes(id));
      const missing = signOffsOf.get(story)?.find(entry => entry.acknowledged < asked && !isSeen(entry));
      check('N50', !missing, () => `${told(read)}, and has not been told of ${name(missing)}`);
      for (const { latest, state } of [...items.values()].filter(item => known.byId.has(item.latest))) {
        const entry = known.byId.get(latest);
        const fitsEmbargo = state === 'embargoed' ? known.mayStillHold(entry, asked, answered) : known.mayHaveEnded(entry, answered);
        check('N50', isStop(entry) ? state === STATE_AFTER[entry.kind] : fitsEmbargo, () => `${told(read)}, where ${name(entry)} leaves its item ${state}`, 0);
      }
    }
  }
}

function judgeChangingTerms(record, known, check) {
  const { switcherPolls: polls } = record;
  const terms = [{ sent: 0 }, ...callsOf(record, 'terms')];
  const listed = new Map();
  /** Whether these words can have come to it only by a purchase that was made after `next`. */
  const cameLate = (words, next) => terms.slice(1).some(({ desk, sent, answered }) => desk === words.fields.desk && !(answered < next.sent) && sent < listed.get(words));
  for (const { node, asked, answered, items } of polls) {
    const desks = terms.filter(({ sent }, i) => sent < answered && !(terms[i + 1]?.answered < asked)).map(({ desk }) => desk);
    for (const entry of items.map(({ id }) => known.byId.get(id)).filter(Boolean)) {
      const how = `was listed by ${node} at ${seconds(asked)} to a buyer of ${desks}`;
      judgeGiven(entry, { how, answered }, record, known, check);
      if (!known.mayAmend(entry)) check('N54', desks.includes(undefined) || desks.includes(entry.fields.desk), () => `${name(entry)} ${how}, and is for ${entry.fields.desk}`);
      if (!listed.has(entry)) listed.set(entry, answered);
    }
  }
  const last = polls.findLast(poll => !poll.more && poll.delayed === 0);
  const isDue = next => known.mustAmend(next) && next.acknowledged < last?.asked && known.goesOut(next) && !known.mayStillHold(next, last.asked, last.answered);
  for (const entry of known.taken.filter(isDue)) {
    const had = known.wordsBefore(entry).filter(words => listed.has(words));
    if (had.length === 0) continue;
    // With older words, a new buyer is owed only the last of what has followed them.
    const isPassedOver = had.every(words => cameLate(words, entry)) && known.after(entry).some(next => known.mayAmend(next) && listed.has(next));
    check('N54', listed.has(entry) || isPassedOver, () => `${name(entry)} never reached a customer who had the words, and then changed desks`);
  }
}

function judgeFeedReaders(record, { check }) {
  const known = study(record);
  for (const judge of [judgeUnchanged, judgeOtherFormats, judgeListsByAfter, judgeChangingTerms]) judge(record, known, check);
}

module.exports = { judgeFeedReaders };
