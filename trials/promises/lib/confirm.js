// After a restore or a rebuild, members and customers try all that they had. An admin then confirms, and they try again (promises N81 to N83).
const { Host, Laptop } = require('./laptops');
const { command } = require('./processes');
const { fact, record } = require('./record');
const { each, now, range, sleep, within } = require('./util');

const PATHS = ['text', 'html', 'proof', 'headline', 'fields', 'access'];
/** A user with a record, and one with none. */
const CUSTOMERS = ['sports', 'unrecorded'];

/** A story's place among all that a search finds, from 1, or 0 if no page has it. */
async function rowOf(story, node, token, word) {
  const ids = [];
  for (let cursor = ''; typeof cursor === 'string';) {
    const answer = await node.insist(`/api/stories?q=${word}${cursor && `&cursor=${cursor}`}`, { token });
    if (answer.status !== 200) break;
    ids.push(...answer.json.stories.map(({ id }) => id));
    ({ cursor } = answer.json);
  }
  return ids.indexOf(story) + 1;
}

/** Each story's member asks for it on every node, searches for it, and opens it on a new laptop. An admin reads it too. */
async function tryStories({ cluster, host, stories, tokens }, entry, phase) {
  for (const [i, { story, member, word }] of stories.entries()) {
    const token = tokens[member];
    await each(cluster.nodes, async (node, j) => {
      const path = PATHS[(i + j) % PATHS.length];
      const { status } = await node.insist(`/api/stories/${story}/${path}`, { token }, phase === 'after' ? 10_000 : 1000);
      entry.reads.push({ phase, story, user: member, how: `${node.name}, for its ${path}`, isShown: status === 200 });
    });
    const { status } = await cluster.nodes[0].insist(`/api/stories/${story}/text`);
    entry.reads.push({ phase, story, isAdmin: true, user: 'an admin', how: 'HTTP', isShown: status === 200 });
    const row = await within(phase === 'after' ? 20_000 : 0, () => rowOf(story, cluster.nodes[i % cluster.nodes.length], token, word), 300);
    entry.reads.push({ phase, story, user: member, how: 'a search', row, isShown: row > 0 });
    const laptop = new Laptop(`${story}-${phase}`, host, true);
    await laptop.start({ token, servers: cluster.urls(i) });
    const opened = await Promise.race([laptop.try('open', { story }), sleep(phase === 'after' ? 20_000 : 3000)]);
    entry.reads.push({ phase, story, user: member, how: 'a laptop', isShown: opened?.length > 0 });
    laptop.stop();
  }
}

/** Gives a function that follows the feed to its end from where it last was. After `confirm`, that end has nothing delayed. */
function follower({ cluster, tokens }, entry, who, as = who) {
  let cursor;
  return async phase => {
    let pages = 0;
    const isAtEnd = async () => {
      const answer = await cluster.nodes[pages++ % cluster.nodes.length].insist(`/api/wire${cursor ? `?cursor=${encodeURIComponent(cursor)}` : ''}`, { token: tokens[who] });
      if (answer.status !== 200) return false;
      const { items, more, delayed } = answer.json;
      ({ cursor } = answer.json);
      entry.given.push(...items.map(({ id, kind, words }) => ({ phase, who: as, how: 'listed', id, kind, hasWords: Boolean(words) })));
      return !more && (phase === 'before' || delayed === 0);
    };
    fact('N82', `${entry.label}: ${as} reaches the end of the feed ${phase} confirm`, await within(30_000, isAtEnd), true);
  };
}

async function fetchWords({ cluster, tokens, book }, entry) {
  for (const [i, { story, id, kind }] of book.signOffs.filter(signOff => signOff.id && signOff.fields && signOff.acknowledged < entry.safe).slice(-40).entries()) {
    const who = CUSTOMERS[i % 2];
    const { status } = await cluster.nodes[i % cluster.nodes.length].http(`/api/stories/${story}/sign-offs/${id}/${['text', 'html', 'ninjs', 'newsml'][(i >> 1) % 4]}`, { token: tokens[who] });
    entry.given.push({ phase: 'before', who, how: 'served', id, kind, hasWords: status === 200 });
  }
}

/**
 * `stories` are { story, member, word }: each was restricted before `safe`, has that word, and still lists that editor.
 * `pushes` gains { id, at, hasWords } from a deliverer of this cluster, and `since` is when the cluster recorded its loss.
 */
async function confirmLoss(cluster, { label, book, stories, safe, since, pushes }) {
  const entry = { label, safe, reads: [], given: [] };
  record.confirmations.push(entry);
  const members = [...new Set(stories.map(({ member }) => member))];
  const issued = [...(members.length > 0 ? await cluster.tokens(members) : []), ...await cluster.tokens(CUSTOMERS, 'wire')];
  const tokens = Object.fromEntries([...members, ...CUSTOMERS].map((user, i) => [user, issued[i]]));
  const scene = { cluster, book, stories, tokens, host: new Host(`${label}-members`, cluster) };
  const followers = CUSTOMERS.map(who => follower(scene, entry, who));
  const said = async (...args) => { const { status, stdout, stderr } = await command([...args, '--dir', cluster.dir], { env: cluster.commandEnv }); return { status, text: stdout + stderr }; };

  await Promise.all([tryStories(scene, entry, 'before'), fetchWords(scene, entry), ...followers.map(follow => follow('before'))]);
  fact('N83', `${label}: status names confirm`, /quillhouse confirm/.test((await said('status')).text), true);
  const confirming = now();
  const { status, text } = await said('confirm', '--yes');
  fact('N83', `${label}: confirm`, status === 0 || text, true);
  entry.given.push(...pushes.filter(({ at }) => at > since && at < confirming).map(push => ({ phase: 'before', who: 'a customer', how: 'pushed', ...push })));

  await follower(scene, entry, 'unrecorded', 'newcomer')('after');
  await Promise.all([tryStories(scene, entry, 'after'), ...followers.map(follow => follow('after'))]);
  fact('N83', `${label}: status names confirm afterwards`, /quillhouse confirm/.test((await said('status')).text), false);
  fact('N83', `${label}: confirm with nothing waiting`, (await said('confirm')).status, 0);
  await scene.host.kill();
}

/** Restricts new stories on these homes, and gives them as `confirmLoss` takes them. */
async function restrictStories(cluster, prefix, homes) {
  const member = 'keyholder';
  const [token] = await cluster.tokens([member]);
  const ids = await cluster.storiesAt(prefix, 3, theirs => theirs.every(node => homes.includes(node)));
  return each(range(ids.length), async i => {
    const [story, word] = [ids[i], `informant${'abc'[i]}`];
    for (const [path, body] of [['text', `The ${word} says so.`], ['access', JSON.stringify({ users: { [member]: 'manage' } })]]) {
      const { status } = await homes[0].insist(`/api/stories/${story}/${path}`, { method: 'PUT', token, body });
      fact(31, `a first PUT of the ${path} of ${story}`, status, 200);
    }
    return { story, member, word };
  });
}

module.exports = { confirmLoss, restrictStories };
