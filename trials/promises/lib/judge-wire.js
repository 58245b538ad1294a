// Judges the wire from HTTP traffic alone: what editors sent and were told, and what customers were given (docs/integrate/wire.md).
const { clip, differ, isAnswer, isInCalm, tries, wasHarmed } = require('./judging');
const { groupBy, seconds, sha256 } = require('./util');

const CLOCK_SLACK_MS = 50; // The record's clock against the time of day, on one machine.
const CLOCK_NEWS_MS = 5000; // For this long a node may go by another's earlier clock.
const WAKES_WITHIN_MS = 3000; // A poll that waits must end this soon after an item is due.
const WORDS = ['release', 'update', 'correction'];
const MAY_FOLLOW = { release: [undefined, 'hold'], update: WORDS };
const PUB_STATUS = { hold: 'withheld', kill: 'canceled' };
const isStop = ({ kind }) => kind === 'hold' || kind === 'kill';
const name = entry => `${entry.story}: the ${entry.kind} "${entry.reason}"`;
const revisionOf = entry => entry.answer.revision;
/** The two fields that a take adds to its story's are left to judge-takes.js. */
const hasOtherFields = ({ fields: { take, 'own-headline': own, ...fields } = {} }, entry) => differ(fields, entry.fields);
/** A backup may lack the verdict of a stop that was unanswered when it began. A restore then repeats that under a new id, above its old revision. */
const isRepeat = (item, entry, covers) => Boolean(covers) && isStop(entry) && !(entry.acknowledged < covers)
  && item.kind === entry.kind && item.uri === entry.answer?.uri && item.revision > revisionOf(entry);
const endOfBackup = (backups, covers) => backups.find(({ began }) => began === covers).ended;

/** The least and the most that the median of the nodes' clocks can have read between two times. */
function clusterTime({ clocks = [], about }, from, to) {
  const wrong = [...groupBy(clocks.filter(each => each.from <= to && !(each.to < from - CLOCK_NEWS_MS)), each => each.node).values()];
  const outvoted = Math.floor((Object.keys(about[0].nodes ?? {}).filter(node => /^n/.test(node)).length - 1) / 2);
  const furthest = sign => wrong.map(all => Math.max(0, ...all.map(each => sign * each.aheadMs))).sort((a, b) => b - a)[outvoted] ?? 0;
  return { least: from - furthest(-1) - CLOCK_SLACK_MS, most: to + furthest(1) + CLOCK_SLACK_MS };
}

/** What follows from the editors' requests and answers, and from the stories' last lists. */
function study(book) {
  const taken = book.signOffs.filter(entry => entry.id);
  const items = groupBy([...taken].sort((a, b) => revisionOf(a) - revisionOf(b)), entry => entry.answer.uri);
  const last = new Map(book.lists.filter(list => !list.covers).flatMap(list => list.signOffs).map(item => [item.id, item]));
  const reasonOf = new Map(book.lists.flatMap(list => list.signOffs).map(({ id, reason }) => [id, reason]));
  const firstListed = new Map();
  for (const { answered, items: listed } of book.polls.filter(poll => !poll.covers)) for (const { id } of listed) firstListed.set(id, Math.min(answered, firstListed.get(id) ?? Infinity));
  const lineOf = entry => items.get(entry.answer?.uri) ?? [];
  const after = entry => lineOf(entry).filter(other => revisionOf(other) > revisionOf(entry));
  const mayHaveEnded = (entry, by) => !(clusterTime(book, Math.min(by, entry.sent), by).most <= entry.embargo);
  const mayStillHold = (entry, from, to) => clusterTime(book, from, to).least < entry.embargo;
  /** Certainly withdrawn, by a sign-off that was acknowledged under its embargo, and before `by`. */
  const isWithdrawn = (entry, by = Infinity) => after(entry).some(next => next.acknowledged < by && !mayHaveEnded(entry, next.acknowledged));
  const mayBeWithdrawn = entry => mayStillHold(entry, entry.sent, entry.acknowledged) && after(entry).some(next => mayStillHold(entry, next.sent, next.acknowledged));
  /** Where the times leave it open, the story's last list says which way it went. All else must then agree with that. */
  const staysIn = entry => isWithdrawn(entry) || (mayBeWithdrawn(entry) && last.get(entry.id)?.withdrawn === true);
  const goesOut = entry => !mayBeWithdrawn(entry) || last.get(entry.id)?.withdrawn === false;
  const wordsBefore = entry => lineOf(entry).filter(other => !isStop(other) && revisionOf(other) < revisionOf(entry));
  const byId = new Map(taken.map(entry => [entry.id, entry]));
  /** Whether it goes to all who had earlier words. An update does so only in place of such words that `wasReplaced` under embargo. */
  const amends = (entry, wasReplaced) => {
    const before = byId.get(entry.answer.follows);
    return Boolean(entry.answer.follows) && (entry.kind !== 'update' || (Boolean(before) && wasReplaced(before) && amends(before, wasReplaced)));
  };
  return {
    mustAmend: entry => amends(entry, staysIn),
    mayAmend: entry => amends(entry, words => !goesOut(words)),
    taken, byId, items, last, firstListed, after, mayHaveEnded, mayStillHold, isWithdrawn, mayBeWithdrawn, staysIn, goesOut, wordsBefore,
    byReason: new Map(book.signOffs.map(entry => [entry.reason, entry])),
    /** After a loss, a stop of an item that is not known to be out is listed without its reason. A node may repeat it under a new id. */
    bareStop: (item, isKnownOut) => taken.find(entry => (entry.id === item.id || entry.reason === reasonOf.get(item.id)) && isStop(entry)
      && item.reason === '' && !item.fields?.slug && !item.fields?.headline && !wordsBefore(entry).some(isKnownOut)),
    killOf: entry => lineOf(entry).find(other => other.kind === 'kill'),
    isSecret: entry => isStop(entry) && Boolean(entry.id) && wordsBefore(entry).every(staysIn),
  };
}

/** Each request gets one verdict, and a refusal needs a cause. */
function judgeVerdicts({ signOffs, embargoes }, { byId, after, killOf, mayHaveEnded, mayStillHold }, check) {
  for (const entry of signOffs.filter(each => each.acknowledged || each.refused)) {
    const { answer, story, sent } = entry;
    const named = byId.get(entry.follows);
    const id = entry.id ?? entry.answeredWith;
    const odd = entry.attempts.filter(isAnswer).find(each => (id ? each.id !== id : each.status !== 422));
    check(18, !odd, () => `${name(entry)} ${id ? `has the id ${id}` : 'was refused'}, but ${odd.node} answered ${odd.status} ${odd.id ?? odd.detail}`);
    const moved = isStop(entry) ? undefined : embargoes.findLast(each => each.story === story && each.saved <= sent && !(entry.embargo >= each.until - 1));
    if (entry.refused) {
      const isOvertaken = named && after(named).some(next => next.sent < entry.refusedAt);
      const isSecondTake = signOffs.some(other => other.story === story && other.isTake && Number(other.answer?.fields.take) > entry.after && other.sent < entry.refusedAt);
      const isSecondItem = entry.options?.onlyItem && signOffs.some(other => other.story === story && other.id && other.sent < entry.refusedAt);
      const hasCause = entry.flaw || isOvertaken || isSecondTake || isSecondItem || (moved && mayStillHold({ embargo: moved.until }, sent, entry.refusedAt));
      check(18, /^422/.test(entry.refused) && !isStop(entry) && hasCause, () => `${name(entry)} was refused with no cause: ${entry.refused} (${tries(entry.attempts)})`);
    } else if (entry.answeredWith) {
      const kill = named && killOf(named);
      check(18, isStop(entry) && kill?.id === id && kill.sent < entry.acknowledged, () => `${name(entry)} was answered with ${id}, which is not its item's kill`);
    } else {
      check(18, !entry.flaw, () => `${name(entry)} was taken with ${entry.flaw}`);
      if (moved) check(19, mayHaveEnded({ sent, embargo: moved.until }, entry.acknowledged), () => `${name(entry)} was taken, though the story had a later embargo`);
      const before = byId.get(answer.follows);
      const followsRightly = (answer.follows ?? undefined) === entry.follows || (isStop(entry) && named && after(named).includes(before));
      check(18, answer.by === entry.by && answer.kind === entry.kind && followsRightly && !(entry.fields && hasOtherFields(answer, entry)), () => `${name(entry)} came back as ${JSON.stringify(answer)}`, 0);
      if (before || !answer.follows) check('N45', (MAY_FOLLOW[entry.kind] ?? [...WORDS, 'hold']).includes(before?.kind), () => `${name(entry)} follows a ${before?.kind}`);
      check('D4', before ? answer.uri === before.answer.uri && answer.revision === revisionOf(before) + 1 : answer.revision === 1, () => `${name(entry)} has revision ${answer.revision} of ${answer.uri}`);
    }
  }
}

/** An item is one line, in an order that real time allows, and ends at its kill. */
function judgeLines({ items }, check) {
  for (const line of items.values()) {
    line.forEach((entry, i) => {
      const earlier = line.slice(0, i);
      const twin = earlier.find(other => revisionOf(other) === revisionOf(entry) || other.answer.follows === entry.answer.follows);
      check(18, !twin, () => `${name(entry)} and "${twin.reason}" were both taken in one place of their item`);
      check(18, !earlier.some(other => other.kind === 'kill'), () => `${name(entry)} is above its item's kill`, 0);
      check(18, !earlier.some(other => entry.acknowledged < other.sent), () => `${name(entry)} is above a sign-off that was sent after it was acknowledged`, 0);
    });
  }
}

function judgeLists({ lists, backups }, known, check) {
  const { byId, byReason, isWithdrawn, mayBeWithdrawn } = known;
  const signOffsOf = groupBy(known.taken, entry => entry.story);
  for (const { story, covers, signOffs: listed, items } of lists) {
    const promise = covers ? 24 : 18;
    for (const item of listed) {
      const entry = byReason.get(item.reason);
      check(promise, entry && !entry.answeredWith && ((entry.id ?? item.id) === item.id || (isRepeat(item, entry, covers) && !listed.some(({ id }) => id === entry.id))), () => `${story} lists "${item.reason}" as ${item.id}, which nobody was told`, 0);
      check(promise, !/^422/.test(entry?.refused), () => `${name(entry)} is in its story's list, though it was refused`, 0);
    }
    for (const entry of signOffsOf.get(story)?.filter(each => each.acknowledged < (covers ?? Infinity)) ?? []) {
      const item = listed.find(({ id }) => id === entry.id);
      const isSame = item && !differ(item.words, entry.answer.words) && !differ(item.fields, entry.answer.fields) && ['uri', 'revision', 'follows', 'kind', 'by'].every(key => item[key] === entry.answer[key]);
      check(promise, isSame, () => `${name(entry)} is ${item ? 'changed in' : 'missing from'} its story's list`);
      if (!item) continue;
      const { state, keptIn } = items.find(each => each.uri === item.uri) ?? {};
      const lastOut = listed.findLast(each => each.uri === item.uri && each.revision < item.revision && !each.withdrawn);
      if (covers && known.after(entry).length === 0 && !known.mayHaveEnded(entry, endOfBackup(backups, covers))) check(24, keptIn && state === (lastOut?.words ? 'released' : 'held'), () => `${name(entry)} was under embargo in the backup, and is ${state}, not held`);
      if (covers) continue;
      check(18, item.conflictsWith.length === 0, () => `${name(entry)} has a rival, though no disks were lost`, 0);
      if (known.after(entry).length === 0) check(18, (state === 'killed') === (entry.kind === 'kill') && (state === 'held') === (entry.kind === 'hold'), () => `${name(entry)} is the latest, and its item is ${state}`, 0);
      if (!isStop(entry)) check(19, item.withdrawn ? mayBeWithdrawn(entry) : !isWithdrawn(entry), () => `${name(entry)} has withdrawn: ${item.withdrawn}`, 0);
    }
    const tooLate = new Set(items.flatMap(item => item.tooLate));
    for (const { uri, tooLate: ids } of covers ? [] : items) {
      for (const id of ids) check(19, listed.some(item => item.id === id && item.uri === uri), () => `${uri} has ${id} in tooLate, which is none of its sign-offs`, 0);
    }
    for (const entry of covers ? [] : signOffsOf.get(story) ?? []) {
      const [next] = known.after(entry);
      const isDatedUnder = slackMs => !isStop(entry) && [entry, byId.get(next?.follows)].some(words => next?.signedAt + slackMs < words?.embargo);
      const wasMeantInTime = mayBeWithdrawn(entry) || isDatedUnder(0);
      if (tooLate.has(entry.id)) check(19, wasMeantInTime && known.goesOut(entry), () => `${name(entry)} is in tooLate, but no stop came too late for it`);
      else if (isDatedUnder(CLOCK_SLACK_MS)) check(19, !known.goesOut(entry), () => `${name(entry)} went out, though a stop was dated under its embargo, and is not in tooLate`);
    }
  }
}

/** What holds for a sign-off in a customer's hands, whether it was listed or fetched. `covers` is set in a restored cluster. */
function judgeGiven(entry, { how, answered, covers, logins = [], slug }, book, known, check) {
  const promise = covers ? 24 : 19;
  check(18, !/^422/.test(entry.refused) && !entry.answeredWith, () => `${name(entry)} ${how}, though it was refused`, 0);
  check(promise, known.mayHaveEnded(entry, answered), () => `${name(entry)} ${how} under embargo, ${seconds(entry.embargo - answered)} before its embargo ended`);
  if (covers) check(24, known.mayHaveEnded(entry, endOfBackup(book.backups, covers)), () => `${name(entry)} ${how}, though it was under embargo in the backup`, 0);
  check(19, logins.every(login => login === entry.by), () => `${name(entry)} ${how} with the logins ${logins}`, 0);
  if (!entry.id) return;
  check(promise, !known.isWithdrawn(entry), () => `${name(entry)} ${how}, though it was withdrawn under embargo`, 0);
  if (covers && isStop(entry)) return; // A restored cluster cannot know that the words stayed in.
  check(promise, !known.last.get(entry.id)?.withdrawn, () => `${name(entry)} ${how}, and its story now says that it never went out`, 0);
  if (!isStop(entry)) return;
  check(19, !known.isSecret(entry), () => `${name(entry)} ${how}, though its item never went out`);
  const out = known.wordsBefore(entry).findLast(words => !known.staysIn(words));
  if (slug && out && known.last.size > 0) check('D5', slug === out.fields.slug, () => `${name(entry)} ${how} with the slug ${slug}, and the last words out had ${out.fields.slug}`);
}

function judgePolls(book, known, check) {
  const { goesOut, mayStillHold, wordsBefore } = known;
  for (const [who, pages] of groupBy(book.polls, poll => poll.who)) {
    const owed = /^recent/.test(who) ? known.taken.filter(entry => entry.sent > pages[0].answered + 250) : known.taken;
    /** For each sign-off that is still to come: the words of which any must be out first. */
    const missing = new Map(owed.map(entry => [entry, (isStop(entry) ? wordsBefore(entry) : [entry]).filter(goesOut)]).filter(([, words]) => words.length > 0));
    let delayed = 0;
    for (const { node, asked, answered, covers, items, more, logins = [], ...page } of pages) {
      check(19, logins.length === 0, () => `${who} was given a cursor with the logins ${logins}`, 0);
      const isOut = words => (covers ? !mayStillHold(words, words.sent, words.acknowledged) || known.firstListed.get(words.id) < covers : !mayStillHold(words, asked, answered));
      for (const item of items) {
        const entry = known.byReason.get(item.reason) ?? (covers && known.bareStop(item, words => words.acknowledged < covers && isOut(words)));
        const isAsTold = entry && (!entry.id || isRepeat(item, entry, covers) || (entry.id === item.id && revisionOf(entry) === item.revision && entry.answer.uri === item.uri)) && entry.kind === item.kind;
        check(18, isAsTold && (!entry.fields || (item.words === sha256(entry.text) && !hasOtherFields(item, entry))), () => `${who} was given "${item.reason}" as ${item.id}, which is not what was approved`, 0);
        missing.delete(entry);
        if (entry) judgeGiven(entry, { how: `was listed by ${node}`, answered, covers, logins: item.logins, slug: item.fields?.slug }, book, known, check);
      }
      delayed += page.delayed;
      if (isInCalm(book.rounds, asked, answered) && !more) check(19, page.delayed === 0, () => `${who} was told by ${node} at ${seconds(asked)} of ${page.delayed} delayed items, with no fault`);
      if (more) continue;
      const due = [...missing].filter(([entry, words]) => entry.acknowledged < (covers ?? asked) && words.some(isOut)).map(([entry]) => entry);
      check(covers ? 24 : 19, due.length <= delayed, () => `${who} reached the end of the feed on ${node} at ${seconds(asked)} with ${delayed} delayed, and lacks ${due.length}, such as ${name(due[0])}, acknowledged at ${seconds(due[0].acknowledged)}${due[0].embargo ? `, embargoed until ${seconds(due[0].embargo)}` : ''}`);
      if (page.waits && items.length === 0 && delayed === 0 && !wasHarmed(book, { node, asked, answered })) {
        const by = answered - WAKES_WITHIN_MS;
        const [slept] = [...missing].find(([entry, words]) => entry.acknowledged < by && words.some(each => !mayStillHold(each, by, answered))) ?? [];
        check('N46', !slept, () => `${who} waited on ${node} until ${seconds(answered)} and got nothing, though ${name(slept)} was due`);
      }
      delayed = 0;
    }
  }
}

const describeFetch = (entry, { node, asked, status, what }) => `${name(entry)}: ${node} at ${seconds(asked)} answered ${status} for its ${what}`;

/** Killed words must be refused, and any other refusal needs a cause. */
function judgeStatus(entry, fetch, book, known, check) {
  const { who, id, status, asked, answered, covers } = fetch;
  const where = describeFetch(entry, fetch);
  const kill = isStop(entry) ? undefined : known.killOf(entry);
  if (kill && Math.min(kill.acknowledged, known.firstListed.get(kill.id) ?? Infinity) < (covers ?? asked)) check(19, status === 410, () => `${where}, after its item was killed`);
  if (status === 200) return;
  const mayBeKilled = status === 410 && kill?.sent < answered;
  const mayBeIn = (status === 403 && known.mayStillHold(entry, asked, answered)) || (status === 410 && !known.goesOut(entry))
    || ([403, 404, 410].includes(status) && isStop(entry) && !known.wordsBefore(entry).some(known.goesOut));
  // A node has to serve at once what another has listed only if clocks are within 250 ms.
  const isBehind = status === 403 && known.mayStillHold(entry, asked, answered) && book.clocks.some(each => Math.abs(each.aheadMs) > 125 && each.from < answered && !(each.to < entry.sent));
  if (who !== 'snooper' || known.firstListed.get(id) < asked) check(19, mayBeKilled || isBehind, () => `${where}, after the feed had listed it`);
  else check('D5', mayBeKilled || mayBeIn, () => where);
}

function judgeFetches(book, known, check) {
  const firstBytes = new Map();
  for (const fetch of book.fetches.filter(each => known.byId.has(each.id) && isAnswer(each))) {
    const { who, node, id, what, status, asked, text } = fetch;
    const entry = known.byId.get(id);
    const covers = book.backups.find(({ reader }) => reader === who)?.began;
    const where = describeFetch(entry, fetch);
    judgeStatus(entry, { ...fetch, covers }, book, known, check);
    if (status !== 200) continue;
    judgeGiven(entry, { ...fetch, how: `was served by ${node} at ${seconds(asked)}`, covers }, book, known, check);
    check(covers ? 24 : 18, text === entry.text, () => `${where} with ${clip(text)}, not ${clip(entry.text)}`);
    if (what === 'ninjs') check(18, fetch.pubStatus === (PUB_STATUS[entry.kind] ?? 'usable') && fetch.revision === revisionOf(entry), () => `${where} as version ${fetch.revision}, ${fetch.pubStatus}`, 0);
    if (!firstBytes.has(id + what)) firstBytes.set(id + what, fetch.sha256);
    else check('D4', firstBytes.get(id + what) === fetch.sha256, () => `${where} with other bytes than before`);
  }
}

function judgeWire(record, { check }) {
  const known = study(record);
  judgeVerdicts(record, known, check);
  judgeLines(known, check);
  judgeLists(record, known, check);
  judgePolls(record, known, check);
  judgeFetches(record, known, check);
}

/** What is left of those rules once two disks are lost ("After a restore or a rebuild"). Only what was sent while a third home was cut off may be gone. */
function judgeRebuilds({ rebuilds, about }, { check }) {
  for (const book of rebuilds) {
    const known = study({ ...book, about });
    const { byId, byReason, last } = known;
    const mayBeLost = entry => book.losses.some(({ safe, rebuilt }) => entry.sent > safe && !(entry.sent > rebuilt));
    const mayBeHeld = entry => book.losses.some(({ safe, rebuilt }) => entry.embargo && !(entry.sent > rebuilt) && !(known.firstListed.get(entry.id) < safe));
    // Promise 18's limit: a retry whose refusal is lost, and that is dated after the rebuild, looks like a new request.
    const looksNew = (entry, given) => entry.repeatedAfterLoss && entry.attempts.some(({ status }) => status === 200)
      && book.losses.some(({ safe, lost, rebuilding }) => entry.sent > safe && entry.sent < lost && entry.signedAt > rebuilding && entry.attempts.some(({ sent }) => sent > rebuilding && sent < given));
    const looksLost = entry => /^410/.test(entry.refused) && !isStop(entry) && book.losses.some(({ rebuilt }) => entry.sent > rebuilt && entry.signedAt < rebuilt);
    const isKnownOut = words => !mayBeLost(words) && !mayBeHeld(words) && known.firstListed.has(words.id);
    const listings = book.polls.flatMap(poll => poll.items.map(item => ({ ...item, who: poll.who, asked: poll.asked, answered: poll.answered, entry: byReason.get(item.reason) ?? known.bareStop(item, isKnownOut), how: `was listed by ${poll.node}` })));
    const served = book.fetches.filter(fetch => fetch.status === 200 && byId.has(fetch.id)).map(fetch => ({ ...fetch, words: sha256(fetch.text), entry: byId.get(fetch.id), how: `was served by ${fetch.node}` }));
    // While a correction waits for `confirm`, a bare hold stands between all that is older than the loss and all that is newer.
    const isInterimHold = ({ id, kind, uri, revision, reason, fields, asked, answered }) => {
      const correction = id.endsWith('-wait') && byId.get(id.slice(0, -'-wait'.length));
      const loss = correction && book.losses.findLast(({ rebuilding }) => rebuilding < correction.acknowledged);
      return loss && correction.kind === 'correction' && correction.answer.uri === uri && kind === 'hold' && !reason && !fields?.slug && !fields?.headline
        && !(asked > loss.confirmed) && known.mayHaveEnded(correction, answered) && !known.isWithdrawn(correction) && !last.get(correction.id)?.withdrawn
        && known.items.get(uri).every(each => (each.acknowledged < loss.rebuilding ? revisionOf(each) < revision : revisionOf(each) > revision || isStop(each)));
    };
    for (const { entry, id, how, answered, words } of [...listings.filter(item => !isInterimHold(item)), ...served]) {
      check(18, entry && (isStop(entry) || words === sha256(entry.text)), () => `in a rebuild, ${id} ${how}, which is not what was approved`);
      if (!entry) continue;
      const where = `in a rebuild, ${name(entry)} ${how} at ${seconds(answered)}`;
      check(18, !/^422/.test(entry.refused) || looksNew(entry, answered), () => `${where}, though it was refused${entry.repeatedAfterLoss ? ', and sent again after the loss' : ''}`, 0);
      check(19, known.mayHaveEnded(entry, answered), () => `${where}, under embargo`);
      const stop = known.taken.find(next => next.answer.follows === id && !known.mayHaveEnded(entry, next.acknowledged));
      check(19, !stop, () => `${where}, though it was withdrawn under embargo by "${stop.reason}"`, 0);
      check(19, !last.get(id)?.withdrawn, () => `${where}, and its story now says that it never went out`, 0);
    }
    if (!book.read) continue;
    for (const entry of book.signOffs.filter(each => !mayBeLost(each) && !each.flaw && !looksLost(each))) {
      check(18, last.has(entry.id ?? entry.answeredWith), () => `in a rebuild, ${name(entry)} ${entry.refused ? `was refused: ${entry.refused}` : "is missing from its story's list"}`);
    }
    const lastOf = groupBy([...last.values()], item => item.uri);
    const highest = items => items.filter(item => item.revision === Math.max(...items.map(each => each.revision)));
    for (const [who, got] of groupBy(listings, listing => listing.who)) {
      for (const entry of known.taken.filter(each => !isStop(each) && !mayBeLost(each) && !mayBeHeld(each) && last.get(each.id)?.withdrawn === false)) {
        check(19, got.some(({ id }) => id === entry.id), () => `in a rebuild, ${who} never got ${name(entry)}`);
      }
      for (const [uri, line] of groupBy(got, listing => listing.uri)) {
        if (lastOf.get(uri)?.some(item => item.kind === 'kill')) check(19, highest(line).some(item => item.kind === 'kill'), () => `in a rebuild, ${uri} is killed, and the highest revision that ${who} got is no kill`);
      }
    }
    for (const { id, node, status, asked } of book.fetches.filter(each => byId.has(each.id) && !isStop(byId.get(each.id)) && isAnswer(each))) {
      const { uri } = byId.get(id).answer;
      const isKilled = (asked > book.read && lastOf.get(uri)?.some(item => item.kind === 'kill')) || known.items.get(uri).some(each => each.kind === 'kill' && !mayBeLost(each) && each.acknowledged < asked);
      if (isKilled) check(19, status === 410 || (status === 404 && mayBeLost(byId.get(id))), () => `in a rebuild, ${node} answered ${status} for ${name(byId.get(id))}, after its item was killed`);
    }
  }
}

/** How often the run reached the cases that the rules are about. */
function describeWire(record) {
  const known = study(record);
  const count = test => record.signOffs.filter(test).length;
  const close = entry => entry.id && known.mayBeWithdrawn(entry) && !known.isWithdrawn(entry);
  return `${known.taken.length} sign-offs, ${count(entry => entry.refused && !entry.flaw)} overtaken texts, ${count(entry => entry.id && isStop(entry) && entry.follows !== entry.answer.follows)} stops of an older sign-off, `
    + `${count(known.isSecret)} stops of items never out; at an embargo's end ${count(entry => close(entry) && !known.goesOut(entry))} in time and ${count(entry => close(entry) && known.goesOut(entry))} too late`;
}

module.exports = { describeWire, isStop, judgeGiven, judgeRebuilds, judgeStatus, judgeWire, name, revisionOf, study };
