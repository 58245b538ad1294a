// Judges what each customer was listed, served and pushed against what it has bought (promise 32, docs/integrate/delivery.md).
const { isStop, name, revisionOf, study } = require('./judge-wire');
const { mayHaveLackedTwoHomes } = require('./judging');
const { seconds } = require('./util');

/** Words may already be on their way when their kill is acknowledged. */
const IN_FLIGHT_MS = 1000;
/** How long words that cannot be permitted keep their hold waiting. */
const HOLD_WAIT_MS = 5000;

/** Whether a sign-off is for a customer with these terms, if just the words for which `isOut` holds have gone out. */
function isFor(terms, entry, known, isOut, amends = known.mayAmend) {
  const isBought = !isStop(entry) && Object.entries(terms).every(([field, values]) => values.includes(entry.fields[field]));
  return isBought || (amends(entry) && known.wordsBefore(entry).some(words => isOut(words) && isFor(terms, words, known, isOut, amends)));
}

function judgeEntitlement({ name: who, terms, listed, pushed, fetched, completeAt }, known, check) {
  const mayHave = entry => isFor(terms, entry, known, words => !known.staysIn(words));
  for (const [how, got] of Object.entries({ listed, pushed, served: fetched.filter(({ status }) => status === 200) })) {
    for (const { id, at } of got) {
      const entry = known.byId.get(id);
      // In a run that was cut short, an editor may not have had her answer yet.
      check(32, entry || !completeAt, () => `${who} was ${how} ${id}, which no editor was told of`, 0);
      if (!entry) continue;
      check(32, mayHave(entry), () => `${name(entry)} was ${how} to ${who}, who has not bought it`);
      check(19, known.mayHaveEnded(entry, at) && !known.staysIn(entry), () => `${name(entry)} was ${how} to ${who} at ${seconds(at)}, though it was not out`);
    }
  }
  for (const { id, status, asked } of fetched.filter(fetch => ![0, 503].includes(fetch.status))) {
    const entry = known.byId.get(id);
    if (!isStop(entry) && known.killOf(entry)?.acknowledged < asked) check(19, status !== 200, () => `${name(entry)} was served to ${who} at ${seconds(asked)}, after its item was killed`);
    if (status === 200) continue;
    if (status === 404) check(32, !listed.some(item => item.id === id && item.at < asked), () => `${name(entry)} had been listed to ${who}, who got 404 for it at ${seconds(asked)}`, 0);
    if (!isFor(terms, entry, known, () => true)) check(32, status === 404, () => `${name(entry)} is not for ${who}, who got ${status} for it, not 404`);
  }
}

function judgePushes({ name: who, pushed }, known, check) {
  const highest = new Map();
  for (const { id, at, revision, text, isSigned } of pushed.filter(push => known.byId.has(push.id))) {
    const entry = known.byId.get(id);
    const where = `${name(entry)} was pushed to ${who} at ${seconds(at)}`;
    const before = highest.get(entry.answer.uri) ?? 0;
    check(32, isSigned, () => `${where} with a wrong signature`, 0);
    check(32, text === entry.text && revision === revisionOf(entry), () => `${where}, and is not what was approved`, 0);
    check(32, revision >= before, () => `${where}, after a later revision`, 0);
    if (!isStop(entry)) check('N55', !(known.killOf(entry)?.acknowledged + IN_FLIGHT_MS < at), () => `${where}, though it was killed at ${seconds(known.killOf(entry).acknowledged)}`);
    highest.set(entry.answer.uri, Math.max(before, revision));
  }
}

/** Whether the customer's next push of the item was a hold that can have waited 5 s for the records' homes. */
function gaveWayToHold(words, pushed, known, record) {
  const next = pushed.find(({ id }) => known.after(words).includes(known.byId.get(id)));
  const hold = known.byId.get(next?.id);
  return hold?.kind === 'hold' && next.at - hold.sent >= HOLD_WAIT_MS && mayHaveLackedTwoHomes(record, Math.max(words.sent, words.embargo ?? 0), next.at);
}

function judgeCompleteness({ name: who, terms, listed, pushed, completeAt }, known, record, check) {
  const isOut = words => known.goesOut(words) && !known.mayStillHold(words, completeAt, completeAt);
  const [wasListed, wasPushed] = [listed, pushed].map(got => new Set(got.map(({ id }) => id)));
  for (const entry of known.taken.filter(each => each.acknowledged < completeAt && isOut(each) && isFor(terms, each, known, isOut, known.mustAmend))) {
    check(32, wasListed.has(entry.id), () => `${name(entry)} was never listed to ${who}`);
    const wasStopped = () => wasPushed.has(known.killOf(entry)?.id) || gaveWayToHold(entry, pushed, known, record);
    check(32, wasPushed.has(entry.id) || (!isStop(entry) && wasStopped()), () => `${name(entry)}, acknowledged at ${seconds(entry.acknowledged)}, was never pushed to ${who}`);
  }
}

function judgeDelivery(record, { check }) {
  const known = study(record);
  for (const buyer of record.buyers) {
    judgeEntitlement(buyer, known, check);
    judgePushes(buyer, known, check);
    if (buyer.completeAt) judgeCompleteness(buyer, known, record, check);
  }
}

module.exports = { judgeDelivery };
