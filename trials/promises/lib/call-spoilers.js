// More faults to plant, as in spoilers.js, in the requests of calls.js.
const { callsOf } = require('./judging');

/** Changes the last call of this kind that got 200 and passes `test`. */
const last = (kind, change, test = () => true) => record => change(callsOf(record, kind).findLast(call => call.status === 200 && test(call)), record);
/** The last such call that got `status` gets 200. */
const taken = (kind, status, test = () => true) => record => { callsOf(record, kind).findLast(call => call.status === status && test(call)).status = 200; };
const isWhole = ({ got }) => !got.partial;
const LATER = { asked: 1e9, answered: 1e9 };

const CALL_SPOILERS = [
  [21, 'a shared story loses a PUT', /lacks a line/, last('lines', read => { read.got = read.got.replace(/[^\n]*\n$/, ''); }, read => read.isLast)],
  [21, 'two PUTs win one line', /its line has/, last('put', (put, record) => record.calls.push({ ...put, word: 'rival' }))],
  ['N34', 'a repeated PUT is made again', /for a repeat/, last('repeated-put', put => { put.got.changed = true; })],
  ['N36', 'a PATCH lands one place off', /no whole PATCHes/, last('rows', read => { read.got = read.got.replace('b=', 'b=b'); })],
  ['N37', 'a PUT keeps its CRLF', /not the whole of a PUT/, last('lines', read => { read.got += '\r'; })],
  ['N39', 'half of a PATCH of fields', /not what one PATCH set/, last('fields', read => { read.got.byline = '0'; })],
  ['N39', 'two PATCHes of fields win one tag', /so did another/, last('set-fields', (write, record) => record.calls.push({ ...write }))],
  ['N39', 'a PATCH of fields loses to nobody', /no cause/, last('set-fields', write => { write.status = 412; })],
  ['N39', 'a refused PATCH of fields lands', /all the same/, record => { callsOf(record, 'set-fields').find(write => write.status === 200).status = 412; }],
  ['N39', 'a field is changed with no tag', /not 428/, taken('expect', 428, call => call.promise === 'N39')],
  ['N33', 'an emptied text is filled with no tag', /not 428/, taken('expect', 428, call => /emptied/.test(call.what))],
  ['N62', 'two changes of a list win one tag', /so did another/, last('set-access', (change, record) => record.calls.push({ ...change }))],
  ['N40', 'a count has a restricted story', /count should be/, last('page', page => { page.got.count++; }, isWhole)],
  ['N41', 'paging leaves a row out', /no page had/, last('page', page => page.got.rows.pop(), page => isWhole(page) && page.got.cursor === null && page.got.rows.length > 0)],
  ['N41', 'paging repeats a row', /came twice/, last('page', ({ got: { rows } }) => rows.push(rows.at(-1)), page => isWhole(page) && page.got.rows.length > 0)],
  ['N42', 'the queue is miscounted', /not the queue/, last('queue', queue => { queue.got.count++; }, isWhole)],
  ['N46', 'a wait outlasts an item', /waited/, record => {
    const { acknowledged } = record.signOffs.find(entry => entry.answer?.revision === 1 && !entry.embargo);
    record.polls.unshift({ who: 'waiter', node: 'another', waits: true, asked: acknowledged - 1, answered: acknowledged + 4000, delayed: 0, items: [] });
  }],
  ['N50', 'a listed item changes', /two forms/, record => { record.polls.find(poll => poll.items.length > 0).items[0].digest = 'doctored'; }],
  ['N50', 'a list by `after` lacks a sign-off', /not been told/, last('sign-offs', read => Object.assign(read, LATER, { walk: -1, got: { signOffs: [], items: [] } }), read => read.got.signOffs.length > 0)],
  ['N51', 'the HTML has other words', /not what was approved/, last('format', fetch => { fetch.got.html += 'not'; }, fetch => fetch.what === 'html')],
  ['N54', 'old terms are still used', /to a buyer of arts/, record => { for (const terms of callsOf(record, 'terms')) terms.desk = 'arts'; }],
  ['N57', 'too low a role is served', /not 403/, taken('expect', 403, call => call.promise === 'N57')],
  ['N58', 'a reporter shortens an embargo', /not the editor's embargo/, last('embargo', read => { read.got.embargo = '2050-01-01T00:00:00Z'; })],
  ['N59', 'an outsider counts a story', /not on its list/, last('guest-list', list => { list.got.count = 1; }, list => list.barredBy)],
  ['N62', 'a guest reads after her removal', /not on its list/, taken('guest-read', 404, read => read.barredBy === 'N62')],
  ['N62', 'a stale tag changes a list', /a stale tag/, taken('set-access', 412, change => change.isStale)],
  ['N64', 'the audit is empty', /lacks a change/, last('audit', audit => { audit.got = []; })],
  ['N87', 'two imports make one story', /2 imports made/, record => { callsOf(record, 'import').find(call => call.status === 412).status = 201; }],
  ['N87', 'both imports of a story are refused', /0 imports made/, record => { callsOf(record, 'import').find(call => call.status === 201).status = 412; }],
  ['N87', 'an import shows without its headline', /not the whole/, last('export', read => { read.got.headline = ''; })],
  ['N87', 'an imported story is gone', /had been imported/, last('export', read => { read.status = 404; }, read => read.isLast)],
  ['N88', 'an export loses its formatting', /not the story/, last('export-of-copy', read => { read.got.isBold = false; })],
  ['N93', 'a search misses an ending', /should have found/, last('sift', list => list.got.ids.pop(), list => isWhole(list) && /q=Wahl/.test(list.what))],
  ['N94', 'a killed story is listed as released', /found nothing/, last('sift', list => list.got.ids.push('killed'), list => isWhole(list) && /wire=released/.test(list.what) && list.wanted.length === 0)],
  [25, 'a search misses an imported story', /150 stories/, last('sift', list => list.got.ids.pop(), list => isWhole(list) && list.promise === 25)],
  ['N1', 'a node is ready alone', /no other rack/, last('ready', (call, { faults, about: [{ nodes }] }) => {
    faults.push(...Object.keys(nodes).map(node => ({ node, what: 'SIGKILL', at: LATER.asked - 3000 })));
    Object.assign(call, LATER);
  })],
  ['N69', "a dead node's copies count", /silent n0/, last('cluster', (call, { faults }) => {
    faults.push({ node: 'n0', what: 'SIGKILL', at: LATER.asked - 3000 });
    Object.assign(call, LATER);
  }, call => call.got.short === 0)],
];

module.exports = { CALL_SPOILERS };
