// An operator erases a name and then replaces the cluster's key, as docs/operate/erasing.md and keys.md say, while a node is down and people type
// (promises 26 and N89 to N92). A new key voids every token, so this has a cluster of its own.
const fs = require('node:fs');
const path = require('node:path');
const { Cluster } = require('./cluster');
const { receive } = require('./delivery');
const { Host, Laptop, startLaptops } = require('./laptops');
const { Service, command, quillhouse, run, scratch } = require('./processes');
const { fact } = require('./record');
const { Random, each, range, sha256, sleep, within } = require('./util');

const NAME = 'Zorblatt';
/** The name has another ending in each kind of place, so that a failure says where it stayed. Routes show these before the purge. */
const PLACES = ['Body', 'Headline', 'Reason', 'Slug', 'Take', 'Uri'];
const STORIES = ['trial', 'takes', 'imported'];
const PATHS = ['', '/text', '/text?copy=local', '/html', '/headline', '/fields', '/proof', '/edits', '/audit', '/sign-offs'];
const LATER = 'AfterTheDrop';
const namesIn = text => [...new Set(text.match(new RegExp(`${NAME}[a-z]*`, 'gi')))].sort().join(' ');

class Scene {
  /** Every push's body, and every sign-off that was taken. */
  pushes = [];
  signOffs = [];

  constructor(cluster) { this.cluster = cluster; }

  get up() { return this.cluster.nodes.filter(node => node !== this.down); }
  command(...args) { return command([...args, '--dir', this.cluster.dir]); }

  /** As an admin. The request only sets the scene, so the round cannot go on without it. */
  async must(method, target, body, headers) {
    const answer = await this.up[0].insist(`/api/stories/${target}`, { method, headers, body: typeof body === 'object' ? JSON.stringify(body) : body }, 60_000);
    if (![200, 201].includes(answer.status)) throw new Error(`${method} ${target} got ${answer.status} ${answer.text}`);
    return answer;
  }

  async change(method, target, body) { return this.must(method, target, body, { 'if-match': (await this.must('GET', target)).headers.etag }); }

  async sign(story, kind, more) {
    const body = { kind, signedAt: new Date().toISOString(), reason: 'By order', ...more };
    if (kind !== 'kill') {
      const { version, text } = (await this.must('GET', `${story}/proof`)).json;
      body.words = { version, from: 0, to: [...text].length, sha256: sha256(text) };
    }
    this.signOffs.push((await this.must('POST', `${story}/sign-offs`, body, { 'content-type': 'application/json' })).json);
    return this.signOffs.at(-1);
  }

  /** Follows the feed to its end. Gives its items, its cursor, and the status that stopped it otherwise. */
  async feed(node, cursor, token = this.cluster.admin) {
    const items = [];
    const status = await within(60_000, async () => {
      const answer = await node.http(`/api/wire${cursor ? `?cursor=${encodeURIComponent(cursor)}` : ''}`, { token });
      if (answer.status !== 200) return ![0, 503].includes(answer.status) && answer.status;
      items.push(...answer.json.items);
      ({ cursor } = answer.json);
      return !answer.json.more && answer.json.delayed === 0 && 200;
    }, 100);
    return { status, items, cursor };
  }

  /** The names in all that a node gives an admin. With `patience` it must answer, and without it may say "not now". */
  async namesAt(node, stories, patience = 20_000) {
    const targets = [`/api/stories?q=${NAME}Body`, '/api/stories?limit=200', '/api/wire', '/api/cluster', '/metrics', ...stories.flatMap(story => PATHS.map(ending => `/api/stories/${story}${ending}`)),
      ...this.signOffs.flatMap(({ story, id }) => ['text', 'html', 'ninjs', 'newsml'].map(what => `/api/stories/${story}/sign-offs/${id}/${what}`))];
    let all = '';
    await each(range(8), async () => {
      for (let target; (target = targets.pop());) {
        const mustAnswer = patience > 0 && !target.endsWith('/edits'); // Only a story's homes give those.
        const { status, text } = await node.insist(target, {}, mustAnswer ? patience : 0);
        if (mustAnswer && [0, 503].includes(status)) fact(14, `${node.name} answers ${target} around a purge`, status, 200);
        all += ` ${text} ${target.includes('?q=') && stories.some(story => text.includes(`"${story}"`)) ? `${NAME}Found` : ''}`;
      }
    });
    return namesIn(all);
  }
}

async function grep(file) {
  const { stdout, stderr } = await command(['grep', NAME, file]);
  return stdout.split('\n').filter(Boolean).sort().join(' ') + (/damaged/.test(stderr) ? stderr : '');
}

/** Three reporters type throughout. Gives their laptops, and a function that stops them and compares their stories. */
async function keepTyping(scene, host) {
  const laptops = await startLaptops('bystander', 3, [host], { side: true });
  let isTyping = true;
  const typing = each(laptops, async laptop => {
    const [random, refusals] = [new Random(laptop.name), []];
    let typed = '';
    laptop.onEvent = ({ event, retryable, reason }) => event === 'refused' && !retryable && refusals.push(reason);
    await laptop.open(laptop.name);
    for (; isTyping; await sleep(200)) typed += (await laptop.type(laptop.name, random.pick([...'abcdefg ']), { at: -1 })).text;
    await laptop.saved(laptop.name, 30_000);
    fact('N91', `all that ${laptop.name} typed through a purge and a change of key`, (await scene.must('GET', `${laptop.name}/text`)).text, typed);
    fact('N91', `the permanent refusals of ${laptop.name}`, refusals.join(), '');
  });
  return { laptops, stop() { isTyping = false; return typing; } };
}

/** Gives the first sign-offs of the two stories that go out. */
async function fileTheName(scene, away) {
  await scene.must('PUT', 'trial/text', `A child gave evidence. ${NAME}Body`);
  await scene.must('PUT', 'trial/headline', `${NAME}Headline`);
  await scene.change('PATCH', 'trial/fields', { slug: `${NAME}Slug` });
  await scene.must('PUT', 'takes/text', `The jury is out. ${NAME}Deleted`);
  await scene.change('PUT', 'takes/text', 'The jury is out.');
  await scene.must('PUT', 'imported', { uri: `urn:other-agency:${NAME}Uri`, bodies: [{ contentType: 'text/plain', value: 'From elsewhere.' }] });
  await away.open('trial');
  await away.do('offline');
  await away.type('trial', ` ${NAME}Unsent`, { at: -1 });
  return [await scene.sign('trial', 'release', { reason: `${NAME}Reason` }), await scene.sign('takes', 'release', { take: { headline: `${NAME}Take` } })];
}

/** Gives the ids of the purged stories and of their successors. */
async function erase(scene, [trial, take]) {
  const purge = (story, timeout = '120s') => scene.command('purge', story, '--yes', '--timeout', timeout);
  fact('N89', 'purge of a story that is not archived', (await purge('trial')).status, 1);
  await scene.change('PUT', 'trial/text', 'A child gave evidence.');
  await scene.change('PUT', 'trial/headline', 'Evidence');
  await scene.change('PATCH', 'trial/fields', { slug: '' });
  const successors = await each(STORIES, async story => (await quillhouse('archive', story, '--dir', scene.cluster.dir)).trim());
  fact('N89', 'purge of a story whose item still stands', (await purge('trial')).status, 1);
  fact('N89', 'the signed words after both refusals', namesIn((await scene.must('GET', `trial/sign-offs/${trial.id}/text`)).text), `${NAME}Body`);
  await scene.sign(successors[0], 'correction', { follows: trial.id });
  await scene.sign(successors[1], 'kill', { follows: take.id });
  for (const story of STORIES) {
    const { status, stdout, stderr } = await purge(story);
    fact('N89', `purge of ${story} fails, and names the node that is down`, (status === 1 && (stdout + stderr).includes(scene.down.name)) || `${status} ${stdout} ${stderr}`, true);
  }
  return [...STORIES, ...successors];
}

/** The node that is down gets no new file until the end. A thief has the old key's tokens, and a laptop that is connected. */
async function replaceKey(scene, host, typists, cursor) {
  const { cluster, down, up } = scene;
  const downKey = path.join(path.dirname(down.config), 'cluster.key');
  const [oldKey, oldAdmin] = [fs.readFileSync(downKey), cluster.admin];
  const keys = async verb => {
    const { status, stdout, stderr } = await scene.command('keys', verb);
    fact('N91', `keys ${verb}`, status === 0 || stdout + stderr, true);
    fs.writeFileSync(downKey, oldKey);
  };
  await scene.must('PUT', 'watched/text', 'Before.');
  const [thief] = await startLaptops('thief', 1, [host], { side: true });
  await thief.open('watched');
  await keys('add');
  await keys('use');
  fact('N91', 'an old token between use and drop', (await up[0].insist('/api/stories/watched/text', { token: oldAdmin })).status, 200);
  await cluster.signIn();
  const tokens = await cluster.tokens(typists.map(laptop => laptop.name));
  await each(typists, (laptop, i) => laptop.do('renew', { token: tokens[i] }));
  await keys('drop');

  await thief.type('watched', 'Forged', { at: 0 });
  await scene.change('PUT', 'watched/text', LATER);
  const { id } = await scene.sign('watched', 'release');
  for (const node of up) {
    for (const target of ['/api/stories/watched/text', '/api/wire', '/api/cluster']) fact('N92', `the old key asks ${node.name} for ${target}`, (await node.insist(target, { token: oldAdmin })).status, 401);
  }
  fact('N91', 'a cursor from before the new key gives a later item', (await scene.feed(up.at(-1), cursor)).items.some(item => item.id === id), true);
  fact('N91', 'an item is pushed within 30 s of the drop', await within(30_000, () => scene.pushes.some(body => body.includes(LATER))), true);

  await down.start();
  await sleep(5000);
  for (const query of ['', '?copy=local']) fact('N92', `a node on the old key has later words${query}`, (await down.http(`/api/stories/watched/text${query}`, { token: oldAdmin })).text.includes(LATER), false);
  fact('N92', "the thief's laptop has later words", ((await thief.try('text', { story: 'watched' })).text ?? '').includes(LATER), false);
  fact('N92', 'the story in which the thief typed', (await scene.must('GET', 'watched/text')).text, LATER);
  await thief.stop();
  fs.copyFileSync(path.join(cluster.dir, 'cluster.key'), downKey);
}

/** A backup from before the purge goes into a new cluster. */
async function restoreEarlier(scene, network, file, stories) {
  const cluster = await Cluster.init('erased-again', 'q', 3, network);
  const { status, stderr } = await command(['restore', file, '--dir', cluster.dir]);
  fact(24, 'restore of a backup from before a purge', status === 0 || stderr, true);
  await cluster.signIn();
  await cluster.startAll();
  fact(24, 'that cluster is whole within 60 s', await cluster.whole(60_000), true);
  await quillhouse('confirm', '--yes', '--dir', cluster.dir);
  fact(26, 'the names in a restore of a backup from before the purge', await scene.namesAt(cluster.nodes[0], stories), '');
  await each(cluster.nodes, node => node.kill());
}

async function erasure(network, nodeCount) {
  const cluster = await Cluster.init('erased', 'p', nodeCount, network, { replaceAfter: '1h' });
  await cluster.startAll();
  await cluster.whole(120_000);
  const [scene, host] = [new Scene(cluster), new Host('erased-side', cluster)];
  const [earlier, later, followed] = ['erased-earlier.backup', 'erased-later.backup', 'erased-followed'].map(name => scratch(name));
  await quillhouse('customer', 'set', 'times', '--dir', cluster.dir, '--push', await receive((_, body, response) => { scene.pushes.push(body); response.end(); }));
  const services = [new Service('erased-deliverer', 32, ['deliver', '--dir', cluster.dir]), new Service('erased-follower', 24, ['backup', followed, '--follow', '--dir', cluster.dir])];
  const typists = await keepTyping(scene, host);
  const away = new Laptop('away', host, true);
  await away.start({ token: (await cluster.tokens(['away']))[0], servers: cluster.urls() });
  const { cursor } = await scene.feed(cluster.nodes[0]);
  const firsts = await fileTheName(scene, away);

  // These show that the later looks could find the name.
  const before = (await scene.namesAt(cluster.nodes[0], STORIES)).split(' ');
  fact(26, 'the names that the routes lack before the purge', PLACES.filter(place => !before.includes(NAME + place)).join(' '), '');
  await quillhouse('backup', earlier, '--dir', cluster.dir);
  fact('N90', 'grep of a backup before the purge', await grep(earlier), [...STORIES].sort().join(' '));
  fact('N90', "grep of the follower's folder finds the name within 60 s", await within(60_000, async () => await grep(followed) === [...STORIES].sort().join(' '), 1000), true);

  // One home of the story is down throughout. Another is later put back to a disk that has the name.
  const [down, rolledBack] = (await cluster.homesOf('trial')).filter(node => node !== cluster.nodes[0]);
  await rolledBack.snapshot();
  scene.down = down;
  await down.kill();
  const stories = await erase(scene, firsts);
  const pushed = scene.pushes.length;
  await away.do('online');
  for (const node of scene.up) fact(26, `the names at ${node.name} once the purge is ordered`, await scene.namesAt(node, stories), '');

  await replaceKey(scene, host, typists.laptops, cursor);
  fact(26, `the names at ${down.name} as it rejoins`, await scene.namesAt(down, stories, 0), '');
  scene.down = undefined;
  fact('N91', 'the node that was down rejoins within 90 s of getting the new file', await cluster.whole(90_000), true);
  await rolledBack.kill();
  await rolledBack.rollBack();
  await rolledBack.start();
  fact(26, `the names at ${rolledBack.name} as it returns with an old disk`, await scene.namesAt(rolledBack, stories, 0), '');
  fact(15, 'every shard has three copies within 90 s of that', await cluster.whole(90_000), true);
  for (const story of STORIES) {
    const { status, stdout, stderr } = await scene.command('purge', story, '--yes', '--timeout', '120s');
    fact('N89', `purge of ${story} with every node up`, status === 0 || stdout + stderr, true);
  }

  await typists.stop();
  for (const node of cluster.nodes) fact(26, `the names at ${node.name} in the end`, await scene.namesAt(node, stories), '');
  const listed = (await scene.feed(down, cursor)).items.map(({ id }) => id);
  fact(26, 'the sign-offs that a cursor from before the purge misses', scene.signOffs.filter(({ id }) => !listed.includes(id)).map(({ story, kind }) => `${story}: ${kind}`).join(), '');
  fact(26, 'the kill of a purged take is pushed', scene.pushes.some(body => JSON.parse(body).pubStatus === 'canceled'), true);
  fact(26, 'the names that are pushed after the purge', namesIn(scene.pushes.slice(pushed).join()), '');
  fact(26, 'the successor of a purged story', (await scene.must('GET', `${stories[STORIES.length]}/text`)).text, 'A child gave evidence.');
  await quillhouse('backup', later, '--dir', cluster.dir);
  await each([...cluster.nodes, ...services, host], one => one.kill());
  fact(26, 'grep of a later backup', await grep(later), '');
  fact(26, "grep of the follower's folder", await grep(followed), '');
  fact(26, 'the files that have the name in plain bytes', (await run(['grep', '-rlia', NAME, cluster.dir, followed, later, ...cluster.nodes.map(node => scratch(`${node.name}.log`))])).stdout, '');
  scene.signOffs = firsts;
  await restoreEarlier(scene, network, earlier, stories);
}

module.exports = { erasure };
