// Faults to plant in a record. Each entry spoils a real record in one way, and must be caught under its promise.
const { parse } = require('./atoms');
const { CALL_SPOILERS } = require('./call-spoilers');
const { study } = require('./judge-wire');
const { sha256 } = require('./util');

const swap = (text, a, b) => [...text].map(char => (char === a ? b : char === b ? a : char)).join('');

/** The last checkpoint of a story, with its characters and the edit behind each. */
function ending(record, story) {
  const checkpoint = record.checkpoints.filter(entry => entry.story === story).findLast((entry, i, all) => entry.text !== all[i - 1]?.text);
  const edits = new Map(record.edits.filter(edit => edit.kind === 'insert' && !edit.open).map(edit => [edit.text, edit]));
  const chars = [...checkpoint.text];
  const at = chars.findIndex((char, i) => edits.get(char)?.saved && edits.get(chars[i + 1])?.left === char && edits.get(char).laptop === edits.get(chars[i + 1]).laptop && edits.get(char).n + 1 === edits.get(chars[i + 1]).n);
  return { checkpoint, chars, edits, first: chars[at], second: chars[at + 1] };
}

const lastOwn = (record, view) => record.edits.findLast(edit => edit.laptop === view.who && edit.kind === 'insert' && edit.replied < view.asked && view.text.includes(edit.text) && !record.edits.some(other => other.kind === 'delete' && other.text?.includes(edit.text)));
const fact = promise => record => { record.facts.find(entry => entry.promise === promise).got = 'doctored'; };
const take = (record, test = () => true) => record.signOffs.find(entry => entry.id && entry.isTake && test(entry));
const factAbout = (promise, pattern, got) => record => { record.facts.find(entry => entry.promise === promise && pattern.test(entry.what)).got = got; };
/** An update whose item was killed under embargo. */
const crossed = record => record.signOffs.find(entry => /^crossed/.test(entry.story) && entry.kind === 'update' && entry.id
  && record.signOffs.some(other => other.story === entry.story && other.kind === 'kill' && other.acknowledged < entry.embargo - 500));
const overtaken = book => book.signOffs.find(entry => entry.refused && !entry.flaw);
/** Words that went out, and the kill that followed them. */
const killed = book => book.signOffs.filter(kill => kill.id && kill.kind === 'kill').map(kill => [book.signOffs.find(entry => entry.id === kill.answer.follows), kill]).find(([words]) => words?.fields && !words.embargo);
const list = (book, entry, more) => book.polls.findLast(poll => !poll.covers).items.push({ ...listing(entry), ...more });
const serve = (book, { id, text }, asked, status = 200) => book.fetches.push({ who: 'snooper', id, text, what: 'x', status, asked, answered: asked });
const raced = (record, how, winners) => record.races.find(race => race.how === how && race.winners === winners && race.writes.filter(({ status }) => status === 200).length === winners);
const embargoed = record => record.signOffs.find(entry => entry.id && entry.story !== 'tomorrow' && entry.embargo > entry.acknowledged + 500 && !record.signOffs.some(other => other !== entry && other.story === entry.story));
const listing = entry => ({ id: entry.id, uri: entry.answer?.uri, revision: entry.answer?.revision, kind: entry.kind, reason: entry.reason, fields: entry.fields, words: sha256(entry.text) });
const pageStory = record => record.checkpoints.find(entry => /^page/.test(entry.story)).story;
/** A key that was typed with an expired token, and that token's entry. */
const afterExpiry = ({ edits, expiries: [expiry] }) => [edits.find(edit => edit.laptop === expiry.laptop && edit.kind === 'insert' && edit.sent > expiry.expired + 1000), expiry];
/** Two more reads of a story, one after the other, when all else is over. */
const readTwice = (record, story, ...texts) => texts.forEach((text, i) => record.views.push({ who: 'node another', story, asked: 1e9 + 2 * i, answered: 1e9 + 2 * i + 1, covers: 1e9 + 2 * i, text }));
/** An edit whose laptop has not heard that it is saved. */
const unheard = (story, kind, text) => ({ laptop: 'unheard', life: 1, story, kind, text, sent: 1e9 - 1 });
/** The last two PUTs of a script's first story. */
const twoPuts = (record, how) => { const { story } = record.puts.find(put => put.how === how); return record.puts.filter(put => put.story === story).slice(-2); };
const inCalm = (record, items) => { const { from, healed } = record.rounds.find(round => / calm$/.test(round.label)); return items.find(item => item.asked > from && item.answered < healed); };
const confirmed = record => record.revocations.find(entry => entry.unconfirmed.length === 0);
const removal = record => record.removals.find(entry => entry.how === 'name' && entry.wasRead && entry.wasOpened && entry.audit);
const unaudited = pattern => record => { removal(record).audit = removal(record).audit.filter(line => !pattern.test(line)); };
const sports = record => record.buyers.find(buyer => buyer.name === 'sports' && buyer.completeAt);
/** A release that is out, and that the sports customer has not bought. */
const unbought = record => ({ id: record.signOffs.find(entry => entry.answer?.revision === 1 && !entry.embargo && entry.fields.desk !== 'sport').id, at: 1e9 });
/** Takes from what that customer was listed or pushed all that follow an item's first sign-off and pass `test`. */
const withheld = (how, test) => record => {
  const buyer = sports(record);
  const { uri } = record.signOffs.find(entry => entry.follows && test(entry) && buyer[how].some(({ id }) => id === entry.id)).answer;
  buyer[how] = buyer[how].filter(({ id }) => !record.signOffs.some(entry => entry.id === id && entry.follows && entry.answer.uri === uri));
};
/** Takes from a customer's pushes some words that a hold follows, and has that come `waitMs` after it was sent. */
const leftOutForHold = (waitMs, faults, kind = 'hold') => record => {
  const { after, byId, killOf } = study(record);
  const [buyer] = record.buyers;
  const words = buyer.pushed.map(({ id }) => byId.get(id)).find(entry => entry?.fields && !entry.embargo && !killOf(entry) && after(entry)[0]?.kind === kind && after(entry).some(next => next.kind === 'hold'));
  buyer.pushed = buyer.pushed.filter(({ id }) => id !== words.id);
  for (const push of buyer.pushed.filter(({ id }) => after(words).includes(byId.get(id)))) push.at = byId.get(push.id).sent + waitMs;
  record.faults = [...record.faults.filter(({ what, at }) => what === 'start' && at < words.sent), ...faults.map(fault => ({ ...(fault.cutsOff ? cutOff(record, fault.cutsOff) : fault), at: words.sent - 1 }))];
};
function cutOff({ faults }, name) {
  const hostsOf = test => faults.filter(({ node }) => node && test(node)).map(({ host }) => host);
  return { what: 'cut', senders: hostsOf(node => node === name), receivers: hostsOf(node => node !== name) };
}
const CUT = { cutsOff: 'n0' };
/** An update for another desk, after words that the sports customer had and that were never under embargo. */
const movedUpdate = record => {
  const { byId, taken } = study(record);
  const hadPlainly = words => words && !words.embargo && sports(record).listed.some(({ id }) => id === words.id);
  return taken.find(entry => entry.kind === 'update' && !entry.embargo && entry.fields.desk !== 'sport' && hadPlainly(byId.get(entry.answer.follows)));
};
/** Takes from the customer whose terms change the hold or kill that passes `test`, of words that it had. */
const unswitched = (test, keepsTerms = true) => record => {
  const { after, byId, wordsBefore } = study(record);
  const had = record.switcherPolls.flatMap(poll => poll.items).map(({ id }) => byId.get(id));
  const { id: missed } = had.find(entry => entry && !entry.fields && test(after(entry)) && wordsBefore(entry).some(words => had.includes(words)));
  for (const poll of record.switcherPolls) poll.items = poll.items.filter(({ id }) => id !== missed);
  if (!keepsTerms) record.calls = record.calls.filter(({ kind }) => kind !== 'terms');
};
const lastItems = record => record.lists.filter(each => !each.covers).flatMap(each => each.items);
const reformatted = change => ({ formats: [entry] }) => { for (const copy of entry.copies) copy.html = change(copy.html); };
const lostSite = record => record.backups.find(backup => backup.destroyed && backup.isRead);
const offline = (why, change) => record => { const copy = record.offlineCopies.find(each => each.why === why); Object.assign(copy, change(copy, record.about[0].epoch)); };
const claiming = laterMs => ({ offlineClaim: { at }, unplugged }, epoch) => ({ offlineClaim: { at, says: `Copy from ${new Date(epoch + unplugged + laterMs).toTimeString()}` } });
const unconfirmed = (kind, test) => ({ confirmations }) => confirmations.flatMap(entry => entry[kind]).find(each => each.phase === 'before' && test(each));
/** Takes one item of this kind from what a customer was listed in this phase. */
const unlisted = (phase, kind) => ({ confirmations: [entry] }) => {
  const { id } = entry.given.find(item => item.who === 'newcomer' && item.kind === kind);
  entry.given = entry.given.filter(item => item.id !== id || item.who !== 'unrecorded' || item.phase !== phase);
};
const isOldStop = ({ signOffs }, { id }, covers) => signOffs.some(entry => entry.id === id && !entry.fields && entry.acknowledged < covers);
const bare = { reason: '', fields: {} };

/** [promise, what is spoiled, what the judge must say, how]. `story` is the one story of tags that the record is cut down to. */
const SPOILERS = [
  [1, 'a saved key is on one disk', /is on 1 of/, record => { const [disk] = record.disks; disk.texts = [disk.texts.sort((a, b) => b.length - a.length)[0], '', null]; }],
  [1, 'a lone node acknowledges', /at most one rack/, record => { const edit = record.edits.find(each => each.saved && each.kind === 'insert'); record.silences.push({ laptops: [edit.laptop], from: edit.sent, to: edit.saved + 1 }); }],
  [2, 'a saved key is gone', /is lost/, (record, story) => { const { checkpoint, first } = ending(record, story); checkpoint.text = checkpoint.text.replace(first, ''); }],
  [2, 'an acknowledged forgery is replaced', /acknowledged/, record => { record.forgeries.find(entry => entry.offers.some(offer => offer.acknowledged)).offers.forEach(offer => { offer.acknowledged = 1; }); }],
  [3, 'a key is never saved', /is not saved/, (record, story) => { const { edits, first } = ending(record, story); delete edits.get(first).saved; }],
  [4, 'a key lands twice', /twice/, (record, story) => { const { checkpoint, first } = ending(record, story); checkpoint.text += first; }],
  [4, 'a key that nobody typed', /no accepted edit/, (record, story) => { ending(record, story).checkpoint.text += '\u{10FFFD}'; }],
  [4, 'one id is shown with two contents', /showed/, record => { record.forgeries[0].reads.push(...['guilty', 'acquitted'].map(text => ({ text }))); }],
  [5, 'a restart renumbers edits', /doctored/, fact(5)],
  [5, 'a restart loses a paste', /lost a paste/, record => { record.pastes[0].afterRestart = record.pastes[0].before; }],
  [6, 'one copy differs', /differs from the saved/, (record, story) => { ending(record, story).checkpoint.match.copies[0].state = sha256('other'); }],
  [7, 'a copy is behind at 5.1 s', /after 5.10 s/, (record, story) => { const { checkpoint } = ending(record, story); checkpoint.miss = { asked: checkpoint.since + 5100, copies: [{ who: 'a home', state: 'answered 503' }] }; }],
  [7, 'the limit falls between two polls', /after 4.99 s/, (record, story) => {
    const { checkpoint } = ending(record, story);
    checkpoint.miss = { asked: checkpoint.since + 4990, copies: [{ who: 'a home', state: 'answered 503' }] };
    checkpoint.match.answered = checkpoint.since + 5200;
  }],
  [8, 'a deleted key stays', /though .* deleted it/, (record, story) => { ending(record, story).checkpoint.text += record.edits.find(edit => edit.story === story && edit.kind === 'delete' && edit.saved).text; }],
  [9, 'two keys change places', /both before and after/, (record, story) => { const { checkpoint, first, second } = ending(record, story); checkpoint.text = swap(checkpoint.text, first, second); }],
  [10, 'a concurrent key splits a run', /splits the run/, (record, story) => {
    const { checkpoint, edits, first, second } = ending(record, story);
    record.edits.push({ ...edits.get(second), laptop: 'intruder', text: '\u{10FFFD}', right: '' });
    checkpoint.text = checkpoint.text.replace(first, `${first}\u{10FFFD}`);
  }],
  [11, 'a laptop lacks its own key', /lacks its own/, record => { const view = record.views.findLast(each => each.life === 1 && lastOwn(record, each)); view.text = view.text.replace(lastOwn(record, view).text, ''); }],
  [12, 'a node gives an old text', /lacks the/, record => { const reads = record.views.filter(view => !view.life && view.covers && !view.promise && parse(view.text).tags.length > 0); reads.at(-1).text = reads[0].text; }],
  [13, 'events give another text', /doctored/, fact(13)],
  [14, 'a node stops', /doctored/, fact(14)],
  [14, 'a save waits out an outage', /waited/, record => { const edit = record.edits.find(each => each.saved && each.kind === 'insert'); edit.saved += 11_000; record.outages.push({ laptops: [edit.laptop], from: edit.sent, to: edit.sent + 12_000 }); }],
  [15, 'a shard stays short', /doctored/, fact(15)],
  [16, 'a forbidden request is served', /doctored/, fact(16)],
  [18, 'a retry makes a second sign-off', /has the id/, record => { record.signOffs.find(entry => entry.id).attempts.push({ status: 200, id: 'another' }); }],
  [18, 'other words are served', /answered 200 for its/, record => { record.fetches.find(each => each.status === 200).text += ' not'; }],
  [18, "a sign-off leaves its story's list", /missing from/, record => { record.lists.find(list => !list.covers).signOffs.pop(); }],
  [19, 'the feed skips an item', /lacks 1,/, record => { const { id } = embargoed(record); for (const poll of record.polls) poll.items = poll.items.filter(item => item.id !== id); }],
  [19, 'the feed breaks an embargo', /before its embargo/, record => { record.polls[0].items.push(listing(embargoed(record))); }],
  [19, 'the feed lists a withdrawn item', /withdrawn under embargo/, record => list(record, record.signOffs.find(each => each.id && record.signOffs.some(next => next.id && next.follows === each.id && next.acknowledged < each.embargo - 3500)))],
  [19, 'a customer gets embargoed words', /under embargo/, record => { const { id, text, acknowledged } = embargoed(record); record.fetches.push({ who: 'snooper', id, text, what: 'x', status: 200, asked: acknowledged, answered: acknowledged }); }],
  [20, 'a replaced slug is read', /had replaced/, record => { record.slugs.push({ who: 'another', story: record.edits.find(edit => edit.kind === 'field' && edit.saved).story, asked: 1e9, answered: 1e9, value: null }); }],
  [21, 'a retried PUT lands twice', /never sent/, record => { const read = record.putReads.find(each => each.text); read.text += ` ${read.text.split(' ')[0]}`; }],
  [21, 'a first PUT shows as an empty story', /never sent/, record => { const [put] = record.puts; record.putReads.push({ story: put.story, asked: put.sent, answered: put.sent, text: '' }); }],
  [21, 'a PUT answered 200 is not there', /gives version/, record => { const [put] = record.puts; record.putReads.push({ story: put.story, asked: 1e9, answered: 1e9, text: put.text }); }],
  [21, "a PUT deletes a colleague's word", /0 times/, record => { record.shared[0].text = record.shared[0].text.replace(/typed\d+ /, ''); }],
  [22, 'a revoked token reads', /got 200/, record => { confirmed(record).probes[0].status = 200; }],
  [22, 'a revoked laptop is shown new words', /shown new words/, record => { confirmed(record).laptopText += 'secret'; }],
  [22, 'a revoked laptop saves', /saved an edit/, record => { confirmed(record).savedAfter = true; }],
  [24, 'the backup lacks saved keys', /lacks the/, record => { record.views.find(view => view.promise === 24).text = ''; }],
  [24, 'the restored feed is empty', /reached the end/, record => { const [{ began }] = record.backups; for (const poll of record.polls.filter(each => each.covers === began)) poll.items = []; }],
  [25, 'a whole search lacks a story', /claims to be whole, and lacks filed/, record => { for (const search of record.searches.filter(each => each.word)) search.stories = []; }],
  [25, 'a whole list lacks a story', /the list/, record => { record.searches.findLast(each => !each.word && each.partial === false).stories.splice(5, 10); }],
  [26, 'an editor reads an archived story', /read with 200/, record => { record.archives.find(entry => entry.unconfirmed.length === 0).probes[0].status = 200; }],
  [26, 'the successor lacks a word', /successor lacks/, record => { record.archives[0].newText = record.archives[0].newText.replace('word1 ', ''); }],
  [28, 'half a paste is read', /part of a paste/, record => { record.pastes[0].seen[0].sha256 = sha256('<half'); }],
  [19, 'an update that crossed a kill goes out', /withdrawn under embargo/, record => list(record, crossed(record))],
  [19, 'a late stop works for one customer', /system0 .* lacks [12],/, record => {
    const { taken, isWithdrawn, mayBeWithdrawn } = study(record);
    const { id } = taken.find(entry => mayBeWithdrawn(entry) && !isWithdrawn(entry));
    record.lists.flatMap(each => each.signOffs).find(item => item.id === id).withdrawn = false;
    for (const poll of record.polls.filter(each => each.who === 'system0')) poll.items = poll.items.filter(item => item.id !== id);
  }],
  [19, 'a customer gets a crossed update', /under embargo/, record => serve(record, crossed(record), crossed(record).embargo + 900)],
  [18, 'refused words go out', /though it was refused/, record => list(record, overtaken(record))],
  [18, 'a refused request is taken later', /was refused, but/, record => { overtaken(record).attempts.push({ status: 200, id: 'another' }); }],
  [18, 'two crossing texts are both taken', /both taken/, record => {
    const entry = record.signOffs.find(each => each.id && each.kind === 'update');
    record.signOffs.push({ ...entry, id: 'twin', reason: 'twin' });
  }],
  [18, 'both crossing texts are refused', /no cause/, record => { const { id, story } = embargoed(record); record.signOffs.push({ ...overtaken(record), story, follows: id, reason: 'twin' }); }],
  [18, 'words are taken after a kill', /above its item's kill/, record => {
    const [words, kill] = killed(record);
    record.signOffs.push({ ...words, id: 'later', reason: 'later', answer: { ...words.answer, follows: kill.id, revision: kill.answer.revision + 1 } });
  }],
  [18, 'an old kill is refused', /no cause/, record => { overtaken(record).kind = 'kill'; }],
  [18, 'a kill is answered with a hold', /not its item's kill/, record => { record.signOffs.find(entry => entry.answeredWith).answeredWith = record.signOffs.find(entry => entry.id && entry.kind === 'hold').id; }],
  [19, 'killed words are served', /after its item was killed/, record => { const [words, kill] = killed(record); serve(record, words, kill.acknowledged + 1); }],
  [19, 'live words are gone', /after the feed had listed it/, record => serve(record, embargoed(record), 1e9, 410)],
  [19, 'customers hear of an item never out', /item never went out/, record => { const { taken, isSecret } = study(record); list(record, taken.find(isSecret)); }],
  [19, "the feed has a typist's login", /with the logins/, record => { record.polls.find(poll => poll.items.length > 0).items[0].logins.push('free1'); }],
  [19, 'an older version gets round an embargo', /had a later embargo/, record => { const { story, sent } = embargoed(record); record.embargoes.push({ story, saved: sent, until: 1e9 }); }],
  ['D5', 'a kill shows an embargoed slug', /with the slug/, record => list(record, killed(record)[1], { fields: { slug: 'secret' } })],
  [24, 'a restore keeps an embargo running', /not held/, record => { record.lists.find(each => each.covers && each.story === 'tomorrow').items[0].state = 'embargoed'; }],
  [18, 'a rebuild sends refused words', /rebuild.* was refused/, ({ rebuilds: [book] }) => list(book, overtaken(book))],
  [19, 'a rebuild forgets a kill under embargo', /rebuild.* withdrawn under/, ({ rebuilds: [book] }) => list(book, book.signOffs.find(entry => book.signOffs.some(kill => kill.id && kill.answer.follows === entry.id && kill.acknowledged < entry.embargo - 500)))],
  [19, "a returned disk's kill is not the last", /is no kill/, ({ rebuilds: [book] }) => { const { reason } = book.lists.flatMap(each => each.signOffs).find(item => item.kind === 'kill'); list(book, book.signOffs.find(entry => entry.reason === reason), { kind: 'update', revision: 99 }); }],
  [21, "two users' PUTs both win", /1 should win/, record => { for (const write of raced(record, 'PUT', 1).writes) write.status = 200; }],
  [21, "neither user's PUT wins", /1 should win/, record => { for (const write of raced(record, 'PUT', 1).writes) write.status = 412; }],
  [21, 'a PUT that got 412 lands', /it then read/, record => { const race = raced(record, 'PUT', 1); race.after += race.writes.find(write => write.status === 412).word; }],
  [21, 'a PUT with no tag replaces words', /0 should win/, record => { raced(record, 'PUT', 0).writes[0].status = 200; }],
  [21, 'typing elsewhere refuses a PATCH', /2 should win/, record => { raced(record, 'PATCH', 2).writes[0].status = 412; }],
  [24, "a colleague's edits are not returned", /lost laptop's correction/, factAbout(24, /lost laptop's correction/, 'The jury is back.')],
  [21, 'an abandoned PUT lands after a later', /robot.* gives version/, record => { const put = record.puts.findLast(each => each.how === 'balanced' && !/not/.test(each.text)); record.putReads.push({ story: put.story, asked: 1e9, answered: 1e9, text: put.text }); }],
  [2, 'a damaged log loses words', /was damaged/, factAbout(2, /was damaged/, 'The verdict:')],
  [6, 'a home has a gap in a large paste', /large paste/, factAbout(6, /large paste/, sha256('gap'))],
  [7, 'a key waits behind large stories', /61000/, factAbout(7, /one key in/, 'saved after 61000 ms')],
  [3, 'a paste on a slow line never ends', /slow line/, factAbout(3, /slow line/, false)],
  [7, 'a catch-up on a slow line never ends', /slow line/, factAbout(7, /slow line/, false)],
  [4, 'a paste on a slow line lands twice', /slow line/, factAbout(4, /slow line/, sha256('twice'))],
  [24, "a restore strands a reporter's words", /earlier word/, factAbout(24, /earlier word/, 0)],
  [15, 'a named node is not replaced', /host names/, factAbout(15, /host names, all/, false)],
  [16, 'a token is smuggled out', /admin's token/, factAbout(16, /admin's token/, true)],
  [17, 'a node dies under attack', /ended under attack/, factAbout(17, /ended under attack/, 1)],
  [17, 'bad input is taken', /clear error/, factAbout(17, /clear error/, 200)],
  [17, 'an honest laptop is refused', /doctored/, record => { const [{ from, laptops }] = record.attacks; record.refusals.unshift({ laptop: laptops[0], at: from + 1, reason: 'doctored' }); }],
  [17, 'a save waits out an attack', /waited/, record => { const edit = record.edits.find(each => each.saved && each.kind === 'insert'); edit.saved += 11_000; record.attacks.push({ laptops: [edit.laptop], from: edit.sent, to: edit.sent + 1 }); }],
  [29, 'one node has another state', /does not list it so/, record => { record.states[0].looks[0].asked = []; }],
  [29, 'a spiked story stays in the list', /plain list/, record => { record.states.find(entry => entry.state === 'spiked').looks[0].unasked = ['spiked']; }],
  [29, 'a reporter spikes', /reporter spikes/, factAbout(29, /"reporter spikes" is saved/, true)],
  [30, 'a saved comment is lost', /lacks a saved comment/, record => { record.states[0].looks[0].hasComment = false; }],
  [30, 'a search finds a comment', /word of a comment/, record => { record.states[0].looks[0].byComment = ['draft']; }],
  [30, 'a comment goes to the wire', /went to the wire/, record => { record.states[0].published += record.states[0].secret; }],
  [30, 'a comment has a false writer', /editor's name/, factAbout(30, /editor's name/, true)],
  [8, "a browser's delete takes a neighbour", /only what she chose/, factAbout(8, /only what she chose/, 'a neighbour')],
  [2, 'a page says "Saved" of a lost key', /browser.* is lost/, record => {
    const { checkpoint, chars, edits } = ending(record, pageStory(record));
    checkpoint.text = checkpoint.text.replace(chars.find(char => /browser/.test(edits.get(char)?.laptop)), '');
  }],
  [16, 'an expired token saves', /was saved with it/, record => { const [edit, { renewed }] = afterExpiry(record); edit.saved = renewed - 1; }],
  [16, 'an expired token is shown new words', /after the token of/, record => {
    const [edit, { laptop, story, renewed }] = afterExpiry(record);
    record.views.findLast(view => view.story === story && view.who !== laptop && view.answered < renewed).text += edit.text;
  }],
  [23, 'a key is dropped at the next sign-in', /not sent after/, record => { delete afterExpiry(record)[0].saved; }],
  [23, 'a sign-in gives too high a role', /needs admin/, record => { record.facts.find(entry => /needs admin/.test(entry.what) && !entry.expected).got = true; }],
  [23, 'a stolen code works', /stolen code/, factAbout(23, /stolen code/, 200)],
  [27, 'a clash has no mark', /marked sentences/, factAbout(27, /marked sentences/, '')],
  [19, 'a fast clock excuses another node', /before its embargo/, record => {
    record.clocks.push({ node: 'another', aheadMs: 1e7, from: 0 });
    record.polls[0].items.push(listing(embargoed(record)));
  }],
  [19, 'a wrong clock makes a customer miss an item', /traveller.* lacks 1,/, record => {
    const { id } = embargoed(record);
    const { who } = record.polls.findLast(each => /^traveller/.test(each.who));
    for (const poll of record.polls.filter(each => each.who === who)) poll.items = poll.items.filter(item => item.id !== id);
  }],
  [12, 'a read lacks what was only shown', /lacks U.* unlike/, (record, story) => {
    const { text } = ending(record, story).checkpoint;
    record.edits.push(unheard(story, 'insert', '\u{10FFFD}'));
    readTwice(record, story, `${text}\u{10FFFD}`, text);
  }],
  [12, 'a delete that was only shown is undone', /still has/, (record, story) => {
    const { checkpoint: { text }, first } = ending(record, story);
    record.edits.push(unheard(story, 'delete', first));
    readTwice(record, story, text.replace(first, ''), text);
  }],
  [28, 'half a delete is read', /part of the delete/, (record, story) => {
    const { checkpoint: { text }, first, second } = ending(record, story);
    record.edits.push(unheard(story, 'delete', first + second));
    readTwice(record, story, text.replace(first, ''));
  }],
  [14, 'a laptop is stuck late in an outage', /waited/, record => { const edit = record.edits.find(each => each.saved && each.kind === 'insert'); edit.saved += 11_000; record.outages.push({ laptops: [edit.laptop], from: edit.sent - 11_000, to: edit.sent + 1000 }); }],
  [21, 'a late PATCH lands', /patch.* was saved/, record => {
    const [put, later] = twoPuts(record, 'patch');
    put.attempts = [{ node: 'another', status: 0, sent: later.sent - 300, answered: later.sent - 260 }];
    record.putReads.push({ story: put.story, asked: 1e9, answered: 1e9, text: put.text });
  }],
  [21, 'a PUT that was only read is undone', /was read/, record => {
    const [put, later] = twoPuts(record, 'if-match');
    later.status = 'given up';
    record.putReads.push(...[later, put].map(({ story, text }, i) => ({ story, asked: 1e9 + i, answered: 1e9 + i, text })));
  }],
  [22, 'a revoked laptop saves by a silent node', /saved an edit/, record => { Object.assign(confirmed(record), { unconfirmed: ['n0'], savedAfter: true }); }],
  [22, 'a node never hears of a revocation', /got 200/, record => { Object.assign(confirmed(record), { unconfirmed: ['n0', 'n1'], probes: [{ node: 'n0', status: 200, asked: 1e9 }] }); }],
  [26, 'a node never hears of an archiving', /read with 200/, record => { Object.assign(record.archives[0], { unconfirmed: ['n0', 'n1'], probes: [{ node: 'n0', status: 200, write: 403, asked: 1e9 }] }); }],
  [26, 'a node confirms, and serves the story', /read with 200/, record => { const [entry] = record.archives; Object.assign(entry, { unconfirmed: ['n0', 'n1'], probes: [{ node: 'n2', status: 200, write: 403, asked: entry.acknowledged }] }); }],
  [26, 'a cut-off node finds the story', /still finds/, record => { const [entry] = record.archives; Object.assign(entry, { unconfirmed: ['n0'], probes: [{ node: 'n0', status: 503, write: 503, asked: entry.acknowledged, found: [entry.story] }] }); }],
  [19, 'items are delayed with no fault', /with no fault/, record => { inCalm(record, record.polls.filter(poll => !poll.more)).delayed = 1; }],
  [25, 'a search is partial with no fault', /with no fault/, record => { inCalm(record, record.searches.filter(search => search.partial === false)).partial = true; }],
  [18, "a restore drops a public kill's reason", /not what was approved/, record => {
    const wasOut = item => record.signOffs.some(words => words.answer?.uri === item.uri && words.fields && !words.embargo);
    Object.assign(record.polls.filter(poll => poll.covers).flatMap(poll => poll.items).find(item => item.kind === 'kill' && wasOut(item)), bare);
  }],
  [18, "a rebuild drops a public kill's reason", /rebuild.* not what was approved/, ({ rebuilds: [book] }) => list(book, killed(book)[1], bare)],
  [31, 'a removed user reads', /answered her 200/, record => { removal(record).probes[0].status = 200; }],
  [31, 'a removed user learns that it exists', /answered her 403/, record => { removal(record).probes[0].status = 403; }],
  [31, 'her laptop gets a later edit', /shown later words/, record => { removal(record).shown.push({ text: removal(record).secret }); }],
  [31, 'she finds it by a later word', /let her find/, record => { removal(record).searches.push({ stories: [removal(record).story] }); }],
  [31, 'her later edit is taken', /that she typed/, record => { removal(record).text += 'intruding'; }],
  [31, 'a read is not in the audit', /lacks the read/, unaudited(/^read/)],
  [31, 'an opening is not in the audit', /lacks the open/, unaudited(/^open/)],
  [31, 'the audit blames the wrong user', /never happened/, record => { removal(record).audit.push('share by another'); }],
  [32, 'an unbought item is listed', /listed to sports, who has not/, record => { sports(record).listed.push(unbought(record)); }],
  [32, 'an unbought item is pushed', /pushed to sports, who has not/, record => { sports(record).pushed.push(unbought(record)); }],
  [32, 'an unbought item is served', /served to sports, who has not/, record => { sports(record).fetched.push({ ...unbought(record), status: 200 }); }],
  [32, 'an unbought item gets 403', /not 404/, record => { sports(record).fetched.push({ ...unbought(record), status: 403 }); }],
  [32, 'an unbought item gets 410', /not 404/, record => { sports(record).fetched.push({ ...unbought(record), status: 410 }); }],
  [32, 'a listed item gets 404', /had been listed/, record => { const [{ id, at }] = sports(record).listed; sports(record).fetched.push({ id, status: 404, asked: at + 1, at: at + 2 }); }],
  [19, 'killed words are served as HTML', /everything .* after its item was killed/, record => {
    const [{ id }, { acknowledged }] = killed(record);
    record.buyers[0].fetched.push({ id, status: 200, asked: acknowledged + 1, at: acknowledged + 2 });
  }],
  [32, 'a wrong push in a run that was cut short', /signature/, record => { const buyer = sports(record); buyer.pushed[0].isSigned = false; delete buyer.completeAt; }],
  [32, 'a kill is not pushed', /the kill .* never pushed/, withheld('pushed', entry => entry.kind === 'kill')],
  [32, "another desk's correction is not listed", /the correction .* never listed/, withheld('listed', entry => entry.kind === 'correction' && entry.fields.desk !== 'sport')],
  [32, 'an overtaken release is not pushed', /the release .* never pushed/, record => {
    const [{ byId, after, killOf }, buyer] = [study(record), record.buyers[0]];
    const pushed = buyer.pushed.map(push => byId.get(push.id));
    const { id } = pushed.find(entry => entry.kind === 'release' && !killOf(entry) && after(entry).some(next => pushed.includes(next)));
    buyer.pushed = buyer.pushed.filter(push => push.id !== id);
  }],
  [32, 'pushes come out of order', /after a later revision/, record => { sports(record).pushed.reverse(); }],
  [32, 'a push has other words', /not what was approved/, record => { sports(record).pushed[0].text += ' not'; }],
  [32, 'a push is wrongly signed', /signature/, record => { sports(record).pushed[0].isSigned = false; }],
  [32, 'a dead customer delays another', /customer hangs/, factAbout(32, /customer hangs/, false)],
  [33, "a laptop's HTML differs", /differs from/, record => { record.formats[0].copies.at(-1).html += ' '; }],
  [33, 'every copy loses its marks', /was formatted as/, reformatted(html => html.replace(/<\/?(strong|em|sup|a)\b[^>]*>/g, ''))],
  [33, "a user's words become a tag", /allowed tags/, reformatted(html => html.replace('&lt;b&gt;', '<b>'))],
  [33, 'a link runs a script', /allowed tags/, reformatted(html => html.replace('ITEM', '<a href="javascript:alert(1)">ITEM</a>'))],
  [33, 'a link changes after its sign-off', /other HTML than/, record => { record.formats[0].signed[0] += '<a href="https://later.example/"></a>'; }],
  [34, 'a suggestion is in the text too soon', /before any acceptance/, ({ suggestions: [{ texts }] }) => { texts.before = texts.after; }],
  [34, 'a late acceptance inserts again', /after three acceptances/, ({ suggestions: [{ texts }] }) => { texts.last = texts.after.replace('thirteen', 'thirteenthirteen'); }],
  [34, 'a rejection beats an acceptance', /acceptance got 409/, record => { record.suggestions[0].acceptances[0].status = 409; }],
  [34, 'a changed passage is accepted', /had changed got 200/, record => { record.suggestions[0].stale.status = 200; }],
  [35, 'an assigned story is blank offline', /is blank/, offline('assigned', () => ({ shown: '' }))],
  [35, 'a kept copy is older than its request', /before it was asked for/, offline('kept', ({ draft }) => ({ shown: draft }))],
  [35, 'a copy has a gap', /never did/, offline('own', ({ shown }) => ({ shown: shown.replace('word0 ', '') }))],
  [35, 'a copy is dated after the cut', /not that new/, offline('own', claiming(61_000))],
  [35, 'a copy is dated an hour early', /not that old/, offline('own', claiming(-3_600_000))],
  [35, 'a crash loses an offline edit', /and a crash/, offline('kept', ({ shown }) => ({ afterCrash: shown }))],
  [35, 'an offline edit is never sent', /came back/, offline('kept', ({ last, typed }) => ({ last: last.replace(typed, '') }))],
  [35, 'a restricted story is fetched', /never opened/, offline('restricted', ({ draft }) => ({ shown: draft }))],
  [14, 'a save after a reboot takes 5.1 s', /after 5.10 s/, factAbout(14, /saved within 5 s of the nodes listening/, 'after 5.10 s')],
  ['F1', 'a kill takes 1.1 s', /after 1.10 s/, ({ urgentKills: [kill] }) => { Object.assign(kill, { attempts: [], listed: kill.sent + 1100 }); }],
  ['F1', 'a kill never comes', /after never/, ({ urgentKills: [kill] }) => { delete kill.listed; }],
  ['F2', 'a lost site costs a key of 2.1 s ago', /such as an edit/, (record, story) => { record.edits.push({ ...unheard(story, 'insert', '\u{10FFFD}'), saved: lostSite(record).destroyed - 2100 }); }],
  ['F2', 'a lost site costs an old kill', /such as the kill/, record => {
    const { began } = lostSite(record);
    for (const copy of record.lists.filter(each => each.covers === began)) copy.signOffs = copy.signOffs.filter(item => item.kind !== 'kill');
  }],
  [24, 'a followed folder lacks what restore says', /lacks the/, record => { const { began } = lostSite(record); record.views.find(view => view.covers === began).text = ''; }],
  ['D1', 'a node answers 500', /answered 500/, record => { record.answers[0].status = 500; }],
  ['D1', 'an error is no problem document', /no problem document/, record => { record.answers[0].badError = true; }],
  ['D18', 'tail misses a change', /doctored/, fact('D18')],
  [22, 'unaware nodes in two racks save an edit', /saved an edit/, record => { Object.assign(confirmed(record), { unconfirmed: ['n0', 'n1'], savedAfter: true }); }],
  [32, 'an old revision is pushed again', /after a later revision/, ({ buyers: [{ pushed }] }) => { pushed.push(...pushed); }],
  ['N55', 'killed words are pushed', /was killed at/, record => { const [{ id }, { acknowledged }] = killed(record); record.buyers[0].pushed.push({ id, at: acknowledged + 1100 }); }],
  [19, 'an editor is not told that she was too late', /not in tooLate/, record => { for (const item of record.lists.flatMap(each => each.items)) item.tooLate = []; }],
  [19, 'words that nothing follows are in tooLate', /no stop came too late/, record => { for (const item of lastItems(record)) item.tooLate = [item.latest]; }],
  [19, "another item's words are in tooLate", /none of its sign-offs/, record => { const [one, other] = lastItems(record); one.tooLate = [other.latest]; }],
  [32, 'words give way to a hold after a heal', /never pushed/, leftOutForHold(6000, [CUT, { what: 'heal' }])],
  [32, 'words give way with one node down', /never pushed/, leftOutForHold(6000, [{ what: 'SIGKILL', node: 'n0' }])],
  [32, 'words give way to a hold after 4.9 s', /never pushed/, leftOutForHold(4900, [CUT])],
  [32, 'words give way to an update', /never pushed/, leftOutForHold(6000, [CUT], 'update')],
  [32, 'words give way while laptops are cut off', /never pushed/, leftOutForHold(6000, [{ what: 'cut', senders: ['laptops'], receivers: ['nodes'] }])],
  [32, 'words give way with one rack down', /never pushed/, leftOutForHold(6000, ['n0', 'n3'].map(node => ({ what: 'SIGKILL', node })))],
  [32, 'a plain update follows to another desk', /listed to sports, who has not/, record => { sports(record).listed.push({ id: movedUpdate(record).id, at: 1e9 }); }],
  ['N54', 'a new buyer misses the last stop', /never reached/, unswitched(later => later.length === 0)],
  ['N54', 'an old buyer misses an earlier hold', /never reached/, unswitched(later => later.length > 0, false)],
  [24, 'a restore gives an answered stop a new id', /nobody was told/, record => {
    const { covers, signOffs } = record.lists.find(each => each.covers && each.signOffs.some(item => isOldStop(record, item, each.covers)));
    Object.assign(signOffs.find(item => isOldStop(record, item, covers)), { id: 'another', revision: 1e9 });
  }],
  ['N81', 'a member reads before confirm', /before confirm.* shown/, record => { unconfirmed('reads', read => !read.isAdmin)(record).isShown = true; }],
  ['N81', 'an admin cannot read before confirm', /refused to an admin/, record => { unconfirmed('reads', read => read.isAdmin)(record).isShown = false; }],
  ['N81', 'a member is still out after confirm', /after confirm.* refused/, ({ confirmations }) => { confirmations.flatMap(entry => entry.reads).at(-1).isShown = false; }],
  ['N82', 'words are listed before confirm', /were listed/, record => { unconfirmed('given', item => item.how === 'listed')(record).kind = 'release'; }],
  ['N82', 'words are served before confirm', /were served/, record => { unconfirmed('given', item => item.how === 'served')(record).hasWords = true; }],
  ['N82', 'words are pushed before confirm', /were pushed/, record => { unconfirmed('given', item => item.how === 'pushed')(record).hasWords = true; }],
  ['N82', 'a kill waits for confirm', /waited for confirm/, unlisted('before', 'kill')],
  ['N82', 'delayed words never come', /never came/, unlisted('after', 'release')],
  ['N83', 'status does not name confirm', /status names/, factAbout('N83', /status names confirm$/, false)],
  ['N84', 'a customer is widened without --all', /without --all/, factAbout('N84', /--all/, true)],
  ['N85', 'two takes have one number', /shares the number/, record => { take(record, entry => entry.after === 1).answer.fields.take = '1'; }],
  ['N85', 'a take skips a number', /was to come after/, record => { take(record, entry => entry.after === 1).answer.fields.take = '9'; }],
  ['N85', 'a take has no number', /began as take/, record => { delete take(record).answer.fields.take; }],
  ['N85', 'a whole story has a number', /as no take/, record => { record.signOffs.find(entry => entry.id && !entry.follows && !entry.isTake).answer.fields.take = '1'; }],
  ['N85', "a take's kill loses its number", /began as take/, record => { delete record.signOffs.find(entry => entry.id && !entry.fields && entry.answer.fields.take).answer.fields.take; }],
  ['N85', 'the feed has another number', /its editor as/, record => { record.polls.flatMap(poll => poll.items).find(item => item.fields?.take).fields.take = '99'; }],
  ['N85', "ninjs lacks a take's number", /altIds/, record => { delete record.fetches.find(fetch => fetch.altIds?.take && fetch.text).altIds.take; }],
  [18, 'a take is refused with no rival', /no cause/, record => { Object.assign(take(record, entry => entry.after === 2), { id: undefined, answer: undefined, acknowledged: undefined, attempts: [], refused: '422', refusedAt: 1e9 }); }],
  [18, 'a take loses its own headline', /came back as/, record => { delete take(record, entry => entry.ownHeadline).answer.fields.headline; }],
  ['N86', 'ninjs has another headline for a take', /under the headline/, record => { record.fetches.find(fetch => fetch.altIds?.take && fetch.text).headline = 'Another'; }],
  [26, 'a route has a purged name', /in the end/, factAbout(26, /names at .* in the end/, 'ZorblattBody')],
  [26, 'an old disk brings a name back', /old disk/, factAbout(26, /old disk/, 'ZorblattBody')],
  [26, 'a restore brings a name back', /in a restore/, factAbout(26, /names in a restore/, 'ZorblattBody')],
  [26, 'a purge loses a kill', /misses/, factAbout(26, /cursor from before the purge/, 'takes: kill')],
  ['N89', 'purge takes words that still stand', /still stands/, factAbout('N89', /still stands/, 0)],
  ['N90', 'grep misses a story', /before the purge/, factAbout('N90', /before the purge/, 'trial')],
  ['N91', 'a new key costs a typist her words', /typed through/, factAbout('N91', /typed through/, '')],
  ['N92', 'a dropped key still reads', /old key asks/, factAbout('N92', /old key asks/, 200)],
  ['N95', 'an only item goes out twice', /only item/, ({ signOffs }) => { const { id, ...first } = signOffs.find(entry => entry.id && entry.options?.onlyItem); signOffs.push({ ...first, id: `${id}-twin` }); }],
  [18, 'an only item is refused with no rival', /no cause/, ({ signOffs }) => { signOffs.find(entry => entry.refused && !entry.flaw && entry.options?.onlyItem).story = 'alone'; }],
  ['N95', 'a stop repeats a banned headline', /withoutHeadline was true/, ({ signOffs }) => { signOffs.find(entry => entry.id && entry.options?.withoutHeadline).answer.fields.headline = 'A banned name'; }],
  ['N96', 'a customer with no URL misses a kill', /URL's return/, factAbout('N96', /URL's return/, false)],
  ['N97', "an old tag changes a customer's record", /old tag/, factAbout('N97', /old tag/, 200)],
  ['N98', "an editor's token outlives a restore", /old token/, factAbout('N98', /editor's old token/, 200)],
  ['N99', 'a key is taken after a refused click', /lets a key in/, factAbout('N99', /lets a key in/, true)],
  ...CALL_SPOILERS,
];

module.exports = { SPOILERS };
