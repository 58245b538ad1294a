// Who may do what: lists that change by their tags, a reporter who shortens embargoes, and the role table (promises N57 to N64).
const { AS_JSON, STATUS_ONLY, callers, json } = require('./calls');
const { Random, range, sha256, within } = require('./util');

const ROLES = ['wire', 'reader', 'reporter', 'editor', 'admin'];
const LOWEST_ROLE = {
  me: 'reader', 'stories?limit=1': 'reader', 'stories/live-0/html': 'reader', 'stories/live-0/sign-offs': 'reader', 'stories/live-0/fields': 'reader', ready: 'reader',
  cluster: 'admin', customers: 'admin', revocations: 'admin', 'stories/live-0/audit': 'admin',
};

/** Lists are changed with If-Match, alone and two at once, on plain and private ids. A guest then tries the story and the desk's list. */
function changeLists(desk, ask) {
  const random = new Random('access');
  desk.keepDoing(400, async i => {
    const isPrivate = i % 2 === 1;
    const story = isPrivate ? `private-${sha256('keyholder').slice(0, 16)}-${i}` : `listed-${i}`;
    const base = `/api/stories/${story}`;
    const probe = about => Promise.all([
      ask.call({ kind: 'guest-list', story, ...about }, random, 'guest', `/api/stories?desk=listed${i}&count=true`, { timeout: 2500, keep: ({ json: { count, stories } }) => ({ count, rows: stories.length }) }),
      ...range(2).map(() => ask.call({ kind: 'guest-read', story, ...about }, random, 'guest', `${base}/${random.pick(['text', 'html', 'proof', 'fields'])}`, { timeout: 2500, ...STATUS_ONLY })),
    ]);
    await ask.create(random, 'keyholder', story, 'A secret');
    await ask.prepare(random, 'keyholder', story, 'fields', json('PATCH', { desk: `listed${i}` }));
    if (isPrivate) await probe({ barredBy: 'N61' });
    ask.readAtEnd({ kind: 'audit', story }, 'any-admin', `${base}/audit`, { keep: answer => answer.json.entries });
    ask.readAtEnd({ kind: 'access', story }, 'any-admin', `${base}/access`, AS_JSON);
    let oldTag;
    for (let step = 0; step < 6 && desk.running; step++) {
      const { etag } = await ask.persist({ kind: 'access', story }, random, 'keyholder', `${base}/access`, AS_JSON);
      if (!etag) return;
      const set = (user, hasGuest, tag = etag) => ask.persist({ kind: 'set-access', story, step, isStale: tag !== etag }, random, user, `${base}/access`,
        json('PUT', { users: { keyholder: 'manage', deputy: 'manage', [`step${step}`]: 'read', ...(hasGuest && { guest: 'write' }) } }, { 'if-match': tag }));
      const grants = step % 2 === 0;
      const [own, rival] = await Promise.all([set('keyholder', grants), !grants && random.chance(0.4) && set('deputy', true)]);
      if (own.status === 200) await probe(grants ? {} : { barredBy: 'N62' });
      if (own.status === 200 && !grants && !rival) await set('deputy', true, oldTag);
      oldTag = etag;
    }
  });
}

/** A reporter, offline, shortens an embargo that an editor has just set. */
async function shortenEmbargoes(desk, ask) {
  const [reporter, random] = [await ask.laptop('hasty'), new Random('embargoes')];
  const embargo = '2099-01-01T00:00:00Z';
  const keep = ({ json: { fields, text } }) => ({ embargo: fields.embargo, text });
  desk.keepDoing(400, async i => {
    const story = `shortened-${i}`;
    await reporter.open(story);
    await reporter.type(story, 'first ');
    await reporter.saved(story);
    await reporter.do('offline');
    if ((await ask.prepare(random, 'any-editor', story, 'fields', json('PATCH', { embargo }))).status !== 200) return reporter.do('online');
    for (const year of [2098, 2097, 2050]) await reporter.field(story, 'embargo', `${year}-01-01T00:00:00Z`);
    await reporter.type(story, 'second');
    await reporter.do('online');
    await within(120_000, () => {
      const isSaved = reporter.unsaved(story) === 0;
      ask.call({ kind: 'embargo', story, embargo, savedText: isSaved ? 'first second' : undefined }, random, 'any-reader', `/api/stories/${story}/proof`, { keep });
      return isSaved;
    }, 300);
    ask.call({ kind: 'expect', story, promise: 'N58', expected: [403], what: 'clearing its embargo' }, random, 'hasty', `/api/stories/${story}/fields`, json('PATCH', { embargo: '' }));
    await reporter.close(story);
    await desk.rest(7600);
  });
}

/** Each role, and a caller with none, asks for any route. Now and then a request is malformed. */
function tryRoles(desk, ask) {
  const random = new Random('roles');
  const expect = (promise, status, user, path, options) => { ask.call({ kind: 'expect', promise, expected: [status], what: path }, random, user, `/api/${path}`, { ...options, ...STATUS_ONLY }); };
  desk.keepDoing(2400, () => {
    const [[path, lowest], role] = [random.pick(Object.entries(LOWEST_ROLE)), random.pick(['stranger', ...ROLES])];
    if (random.chance(0.8)) expect('N57', role === 'stranger' ? 401 : ROLES.indexOf(role) < ROLES.indexOf(lowest) ? 403 : 200, `any-${role}`, path);
    else if (random.chance(0.5)) expect('N38', 400, 'any-reader', 'stories/live-0/text?nonsense=1');
    else expect('N38', 400, 'any-reporter', 'stories/live-0/fields', { ...json('PATCH'), body: '{"desk":"a","desk":"b"}' });
  });
}

async function startAccess(desk) {
  const others = { reporter: ['hasty'], editor: ['keyholder', 'deputy', 'guest'] };
  const ask = await callers(desk, Object.fromEntries(ROLES.map(role => [role, [`any-${role}`, ...others[role] ?? []]])));
  changeLists(desk, ask);
  tryRoles(desk, ask);
  await shortenEmbargoes(desk, ask);
}

module.exports = { startAccess };
