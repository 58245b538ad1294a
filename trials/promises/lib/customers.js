// Customers' systems, which follow the feed and fetch its words (promises 18 and 19). A `book` is the part of the record that they write to.
const { step } = require('./processes');
const { fact } = require('./record');
const { Random, now, range, sha256, sleep, within } = require('./util');

/** An embargo that is further off than this is not waited for. */
const LONGEST_WAIT_MS = 300_000;
const LOGIN = '(?:free|balanced|tied|editor)\\d+';

const sixAtATime = (queue, work) => Promise.all(range(6).map(async () => { while (queue.length > 0) await work(queue.shift()); }));

/** The logins of typists and editors in a text, spelt out or in base64. */
function loginsIn(text) {
  const decoded = (text.match(/[\w+/-]{8,}/g) ?? []).flatMap(word => range(4).map(skip => Buffer.from(word.slice(skip), 'base64').toString('latin1')));
  return [...new Set([...text.match(new RegExp(`\\b${LOGIN}\\b`, 'g')) ?? [], ...decoded.join(' ').match(new RegExp(LOGIN, 'g')) ?? []])];
}

/** Records what a node gives a customer for one sign-off. */
async function fetchItem(book, node, token, who, { story, id }, what) {
  const answer = await node.http(`/api/stories/${story}/sign-offs/${id}/${what}`, { token, timeout: /^(system|snooper)/.test(who) ? 4000 : 20_000 });
  const { status, asked, answered } = answer;
  const entry = { who, node: node.name, id, what, status, asked, answered, logins: loginsIn(answer.text) };
  if (status === 200) Object.assign(entry, { text: what === 'text' ? answer.text : answer.json.bodies?.[0]?.value ?? '', sha256: sha256(answer.bytes) });
  if (status === 200 && what === 'ninjs') Object.assign(entry, { slug: answer.json.slugline, pubStatus: answer.json.pubStatus, revision: Number(answer.json.version) });
  if (status === 200 && what === 'ninjs') Object.assign(entry, { headline: answer.json.headlines?.[0]?.value, altIds: Object.fromEntries((answer.json.altIds ?? []).map(({ role, value }) => [role, value])) });
  book.fetches.push(entry);
  return entry;
}

/** What the record keeps of a listed item. `digest` covers all that may never change. */
function brief(item) {
  const { id, uri, revision, kind, reason, fields, words, withdrawn } = item;
  const digest = sha256(JSON.stringify({ ...item, followedBy: undefined, conflictsWith: undefined, withdrawn: undefined })).slice(0, 12);
  return { id, uri, revision, kind, reason, fields, withdrawn, digest, words: words?.sha256, showsVersion: Boolean(words) && !/^sha256:/.test(words.version), logins: loginsIn(JSON.stringify(item)) };
}

/** A customer's system. Each call follows the feed to its end, as docs/integrate/wire.md says, and tells whether it got there. */
function customer(book, who, token, anyNode, covers, { cursor, wait, fetches = true } = {}) {
  const fetched = new Set();
  return async () => {
    for (let pages = 0; pages < 1000; pages++) {
      const node = anyNode();
      const query = String(new URLSearchParams({ ...(cursor && { cursor }), ...(wait && { wait }) }));
      const answer = await node.http(`/api/wire${query && `?${query}`}`, { token, timeout: who === 'system0' ? 2500 : 12_000 });
      const { status, asked, answered } = answer;
      if (![0, 200, 503].includes(status)) fact(19, `${who} polls ${node.name}`, `${status} ${answer.text}`, 200);
      if (status !== 200) return false;
      const { items, more, delayed } = answer.json;
      ({ cursor } = answer.json);
      book.polls.push({ who, node: node.name, asked, answered, more, delayed, covers, waits: Boolean(wait), logins: loginsIn(cursor), items: items.map(brief) });
      await sixAtATime(items.filter(({ id }) => fetches && !fetched.has(id)), item => {
        fetched.add(item.id);
        const fetching = Promise.all(['text', 'ninjs'].map(what => fetchItem(book, anyNode(), token, who, item, what)));
        return /^system/.test(who) ? Promise.race([fetching, sleep(20)]) : fetching;
      });
      if (!more) return delayed === 0;
    }
  };
}

/** Two systems poll throughout, one quickly and one slowly. A third customer, the snooper, only asks for what it may not have. */
async function startCustomers(desk) {
  const tokens = await desk.cluster.tokens(['system0', 'system1', 'snooper'], 'wire');
  desk.snooper = tokens[2];
  desk.customers = [0, 1].map(i => {
    const random = new Random(`customer/${i}`);
    return customer(desk.book, `system${i}`, tokens[i], () => desk.anyNode(random));
  });
  desk.customers.forEach((follow, i) => desk.keepDoing([100, 900][i], follow));
}

/** A new customer reads the feed from its start, and each story's list is read. In a restored cluster, `covers` is when the backup began. */
async function readWire(book, cluster, who, others = [], covers = undefined) {
  await sleep(Math.max(0, ...book.signOffs.map(entry => entry.embargo - now()).filter(wait => wait < LONGEST_WAIT_MS)) + 400);
  const random = new Random(who);
  const [token] = await cluster.tokens([who], 'wire');
  for (const follow of [...others, customer(book, who, token, () => random.pick(cluster.nodes), covers)]) {
    let done = false;
    for (let tries = 0; tries < 20 && !(done = await follow()); tries++) await sleep(250);
    fact(covers ? 24 : 19, 'a customer reaches the end of the feed with nothing delayed, when all is well', done, true);
    // The promise is broken already. Going on tells an item that is late from one that is lost.
    if (!done) step(`${who} ${await within(120_000, follow, 250) ? 'reached the end of the feed only now' : 'has not reached the end of the feed in two more minutes'}`);
  }
  await sixAtATime([...new Set(book.signOffs.map(entry => entry.story))], async story => {
    const answer = await random.pick(cluster.nodes).insist(`/api/stories/${story}/sign-offs`);
    const { signOffs = [], items = [] } = answer.status === 200 ? answer.json : {};
    book.lists.push({ story, covers, signOffs, items });
  });
}

module.exports = { customer, fetchItem, readWire, startCustomers };
