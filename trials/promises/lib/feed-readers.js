// More ways to read the wire: polls that wait or begin at `recent`, terms that change, other formats, and lists by `after` (promises N46 to N54).
const { STATUS_ONLY, callers, note } = require('./calls');
const { customer } = require('./customers');
const { command } = require('./processes');
const { record } = require('./record');
const { Random, now, sha256, within } = require('./util');

const toTheEnd = follow => within(90_000, follow, 300);

function followInOtherWays(desk, { tokens }, random) {
  const follower = (book, who, token, options) => customer(book, who, token, () => desk.anyNode(random), undefined, { fetches: false, ...options });
  const waiter = follower(record, 'waiter', tokens.follower, { wait: 5 });
  const switcher = follower({ polls: record.switcherPolls }, 'switcher', tokens.switcher);
  desk.keepDoing(600, waiter);
  desk.keepDoing(3600, switcher);
  for (const follow of [waiter, switcher]) desk.atEnd(() => toTheEnd(follow));
  desk.keepDoing(400, async i => {
    const follow = follower(record, `recent${i}`, tokens.follower, { cursor: 'recent' });
    await follow();
    await desk.rest(12_000);
    await toTheEnd(follow);
  });
  desk.keepDoing(400, async i => {
    const entry = note({ kind: 'terms', desk: ['sport', 'world', 'markets'][i % 3] });
    const set = async () => (await command(['customer', 'set', 'switcher', '--dir', desk.cluster.dir, '--desk', entry.desk])).status === 0;
    if (await within(180_000, set, 1500)) entry.answered = now();
    await desk.rest(12_000);
  });
}

function changeCursors(desk, { call }, random) {
  desk.keepDoing(400, async () => {
    const poll = (what, expected, cursor, options) => call({ kind: 'expect', promise: 'N46', what, expected }, random, 'follower', `/api/wire?cursor=${encodeURIComponent(cursor)}`, options);
    const { status, got } = await poll('a poll from `recent`', [200], 'recent', { keep: answer => answer.json.cursor });
    if (status === 200) await poll('a changed cursor', [400, 409], `${got.slice(0, 6)}${got[6] === 'A' ? 'B' : 'A'}${got.slice(7)}`, STATUS_ONLY);
    await desk.rest(20_000);
  });
}

function fetchOtherFormats(desk, { call }, random) {
  desk.keepDoing(1600, () => {
    const listed = record.polls.findLast(poll => poll.who === 'waiter' && poll.items.length > 0)?.items ?? [];
    const { story, id } = random.pick(record.signOffs.filter(entry => listed.some(item => item.id === entry.id))) ?? {};
    const what = random.pick(['html', 'newsml']);
    const keep = ({ bytes, text }) => ({ sha256: sha256(bytes), html: what === 'html' ? text : undefined });
    if (id) call({ kind: 'format', story, id, what }, random, random.pick(['follower', 'browser']), `/api/stories/${story}/sign-offs/${id}/${what}`, { keep });
  });
}

/** An editor keeps up with the story that was last signed off, and asks only for what is new. */
function followSignOffs(desk, { call }, random) {
  const keep = ({ json: { cursor, items, signOffs } }) => ({ cursor, items, signOffs: signOffs.map(({ id, followedBy }) => ({ id, followedBy })) });
  desk.keepDoing(400, async walk => {
    const story = record.signOffs.at(-1)?.story;
    for (let [i, query] = [0, '']; story && i < 8; i++) {
      const { status, got } = await call({ kind: 'sign-offs', story, walk }, random, 'overseer', `/api/stories/${story}/sign-offs${query}`, { timeout: 1500, keep });
      if (status === 200) query = `?after=${got.cursor}`;
      await desk.rest(700);
    }
  });
}

async function startFeedReaders(desk) {
  const ask = await callers(desk, { wire: ['follower', 'switcher'], reader: ['browser'], editor: ['overseer'] });
  for (const begin of [followInOtherWays, changeCursors, fetchOtherFormats, followSignOffs]) begin(desk, ask, new Random(begin.name));
}

module.exports = { startFeedReaders };
