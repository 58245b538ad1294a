// Throughout a run, a user is taken off stories that she has open, and then tries every way to get what is typed next (promise 31).
const https = require('node:https');
const { search, wordOf } = require('./admin');
const { Laptop, startLaptops } = require('./laptops');
const { fact, record } = require('./record');
const { stubbornly } = require('./scripts');
const { Random, each, now, sleep, within } = require('./util');

const [LEAVER, READER, GROUP] = ['insider', 'lawyer', 'investigations'];
/** How she came to have the story. The last is an open story, which then gets its first list. */
const GRANTS = { name: { users: { [LEAVER]: 'write' } }, group: { groups: { [GROUP]: 'write' } }, open: undefined };
const PATHS = ['text', 'html', 'proof', 'headline', 'fields', 'sign-offs', 'access'];
/** Longer than most faults, so that her laptops are still there when a cut-off node hears the news. */
const WATCH_MS = 15_000;

async function probe(entry, node, token, path) {
  const { status, asked } = await node.http(`/api/stories/${entry.story}/${path}`, { token, timeout: 4000 });
  entry.probes.push({ node: node.name, path, status, asked });
}

/** The owner of stories from which the user is removed. */
class Keeper {
  #number;

  constructor(desk, laptop, firstNumber, tokens) {
    Object.assign(this, { desk, laptop, tokens, random: new Random(`removals/${laptop.name}`) });
    this.#number = firstNumber;
  }

  /** The request that sets a story's list, or opens the story if `list` is undefined. */
  #request(story, list, tag) {
    const body = list && JSON.stringify({ users: { [this.laptop.name]: 'manage', [READER]: 'read', ...list.users }, groups: list.groups });
    return [`/api/stories/${story}/access`, { method: list ? 'PUT' : 'DELETE', token: this.laptop.options.token, headers: { 'content-type': 'application/json', ...(tag && { 'if-match': tag }) }, body }];
  }

  async #setList(story, list, attempts, tag) {
    const answer = await stubbornly(this.desk, this.random, ...this.#request(story, list, tag), attempts);
    fact(31, `a change to the list of ${story}`, answer.status === 200 || `${answer.status} ${answer.text}`, true);
    return answer.status === 200;
  }

  /** One of her laptops, which may use only `node` if that is given. */
  async #watch(entry, node) {
    const laptop = new Laptop(`${entry.story}-on-${node?.name ?? 'any'}`, this.desk.side, true);
    laptop.onEvent = ({ event, inserted, retryable }) => {
      if (event === 'changed') entry.shown.push({ laptop: laptop.name, at: now(), text: inserted });
      if (event === 'refused' && !retryable) laptop.isDenied = true;
    };
    await laptop.start({ token: this.tokens.leaver, ...(node ? { servers: [node.url], only: true } : { servers: this.desk.cluster.urls(this.random.int(0, 99)) }) });
    const opening = laptop.try('open', { story: entry.story, watch: true }, ({ length }) => { entry.wasOpened ||= length > 0; });
    await Promise.race([opening, sleep(2000)]);
    return laptop;
  }

  /** Writes a story, and gives it to her by its first list, which needs no tag. `firstTry` gets the request before any node does. */
  async grant(how, firstTry) {
    const { desk, laptop, random } = this;
    const entry = { story: `secret-${++this.#number}`, how, owner: laptop.name, secret: wordOf(this.#number), grants: [], probes: [], searches: [], shown: [] };
    const { story } = entry;
    await laptop.open(story);
    await laptop.type(story, 'The source is ');
    await laptop.saved(story);
    if (firstTry) entry.grants.push(await firstTry(...this.#request(story, GRANTS[how])));
    if (firstTry || GRANTS[how]) await this.#setList(story, GRANTS[how], entry.grants);
    return { entry, hers: await each([undefined, ...new Set([desk.anyNode(random), random.pick(desk.cluster.nodes)])], node => this.#watch(entry, node)) };
  }

  /** Removes her, and types what she must never get. */
  async remove({ entry }) {
    const { headers } = await stubbornly(this.desk, this.random, `/api/stories/${entry.story}/access`, { token: this.laptop.options.token });
    if (!(await this.#setList(entry.story, {}, [], headers?.etag))) return;
    record.removals.push(Object.assign(entry, { acknowledged: now() }));
    await this.laptop.type(entry.story, `${entry.secret} `, { at: -1 });
  }

  async letHerTry({ entry, hers }) {
    const [{ desk, random, tokens }, { story }] = [this, entry];
    if (random.chance(0.5)) random.pick(hers).try('type', { story, text: 'intruding ', at: 0 });
    await each(desk.cluster.nodes, node => probe(entry, node, tokens.leaver, random.pick(PATHS)));
    entry.wasRead = (await desk.anyNode(random).http(`/api/stories/${story}/text`, { token: tokens.reader, timeout: 4000 })).status === 200;
    await within(WATCH_MS, () => hers.every(laptop => laptop.isDenied) || !desk.running, 200);
    await sleep(1000);
    entry.searches.push(await search(desk.anyNode(random), tokens.leaver, `q=${entry.secret}`));
    // A laptop that waits for a dead node answers only when that is back, which must not hold up the next removal.
    for (const laptop of hers) laptop.try('text', { story }, ({ text = '' }) => entry.shown.push({ laptop: laptop.name, at: now(), text })).then(() => laptop.stop());
    await this.laptop.close(story);
  }
}

const leaversToken = async cluster => (await cluster.tokens([LEAVER], 'editor', '30d', [GROUP]))[0];

async function startRemovals(desk) {
  const [leaver, [reader], owners] = await Promise.all([leaversToken(desk.cluster), desk.cluster.tokens([READER], 'reader'), startLaptops('keeper', 2, [desk.side], { side: true })]);
  const random = new Random('removals');
  desk.keepers = owners.map((laptop, i) => new Keeper(desk, laptop, 70_000 + 5000 * i, { leaver, reader }));
  for (const keeper of desk.keepers) {
    desk.keepDoing(500, async () => {
      const granted = await keeper.grant(random.pick(Object.keys(GRANTS)));
      await sleep(random.int(0, 6000));
      await keeper.remove(granted);
      await keeper.letHerTry(granted);
    });
  }
  desk.keepDoing(300, () => {
    const entry = random.pick(random.chance(0.6) ? record.removals.slice(-4) : record.removals);
    if (entry) probe(entry, desk.anyNode(random), leaver, random.pick(PATHS));
  });
}

function removalRounds(desk) {
  const { cluster, keepers: [keeper] } = desk;
  return {
    // Each grant goes first to a paused node, and is given up. It is repeated elsewhere and taken back, and only then does that node wake.
    'held-up-grants': { async run() {
      const [node] = (desk.shunned = [keeper.random.pick(cluster.nodes)]);
      const ways = [...Object.keys(GRANTS), ...Object.keys(GRANTS)];
      // A paused node makes no TLS handshake, so the requests need connections that are open already.
      const agent = new https.Agent({ keepAlive: true });
      await each(ways, () => node.http('/ready', { agent }));
      node.pause();
      const abandon = (target, options) => node.http(target, { ...options, agent, timeout: 300 }).then(({ status }) => ({ node: `the paused ${node.name}`, status }));
      const stories = await each(ways, how => keeper.grant(how, abandon));
      await each(stories, granted => keeper.remove(granted));
      node.resume();
      desk.shunned = [];
      return { afterwards: () => each(stories, granted => keeper.letHerTry(granted)) };
    } },
  };
}

/** She asks for each story once more, and an admin reads its last text and its audit. */
async function readRemovals(cluster) {
  await probeRemovals(cluster, now());
  for (const [i, entry] of record.removals.entries()) {
    const [text, audit] = await each(['text', 'audit'], what => cluster.nodes[i % cluster.nodes.length].insist(`/api/stories/${entry.story}/${what}`));
    Object.assign(entry, { text: text.text, audit: audit.status === 200 ? audit.json.entries.map(({ user, action }) => `${action} by ${user}`) : [] });
  }
}

/** She asks for every story that she had lost before `covers`. */
async function probeRemovals(cluster, covers) {
  const token = await leaversToken(cluster);
  for (const entry of record.removals.filter(({ acknowledged }) => acknowledged < covers)) await probe(entry, cluster.nodes[0], token, 'text');
}

module.exports = { LEAVER, READER, probeRemovals, readRemovals, removalRounds, startRemovals };
