// Robots that share one story: by PUT, by PATCH, and in its fields (promises 20, 21 and N32 to N39).
const { AS_JSON, callers, json } = require('./calls');
const { naming } = require('./scripts');
const { Random, now } = require('./util');

const ADDERS = ['adder0', 'adder1', 'adder2'];
const PATCHERS = ['rowbot0', 'rowbot1'];
const NEW_STORY_EVERY_MS = 25_000;

/** Some writes are tried only once, so they may land late, or never. */
function write({ call, persist }, about, random, user, target, request) {
  if (random.chance(0.85)) return persist(about, random, user, target, request);
  return call(about, random, user, target, { ...request, timeout: random.chance(0.2) ? random.int(4, 50) : random.pick([1200, 6000]) });
}

/** PUTs over the text that was `read`, each of which must be refused. */
function forbiddenPuts(read, earlier) {
  const headers = naming(read.etag);
  return [
    { promise: 'N33', expected: [428] },
    { promise: 'N33', expected: [428], headers: { 'if-match': '*' } },
    { promise: 'N33', expected: [412], headers: naming() },
    { promise: 'N37', expected: [400], headers, gap: '\u0001' },
    earlier?.story === read.story && earlier.etag !== read.etag && { promise: 'D2', expected: [412], headers: naming(earlier.etag) },
    !read.got.split('\n').at(-2).startsWith(read.user) && { promise: 'N32', expected: [409, 412], headers, query: '?only-own=true' },
  ].filter(Boolean);
}

/** Three robots add lines to one text, by GET and PUT. */
function addLines(desk, ask) {
  const begun = new Set();
  for (const user of ADDERS) {
    const random = new Random(user);
    let earlier;
    desk.keepDoing(2400, async i => {
      const story = `lines-${Math.floor(now() / NEW_STORY_EVERY_MS)}`;
      const [target, word] = [`/api/stories/${story}/text`, `${user}.${i}`];
      if (!begun.has(story)) ask.readAtEnd({ kind: 'lines', story }, user, target);
      begun.add(story);
      const read = await ask.call({ kind: 'lines', story }, random, user, target, { timeout: 1500 });
      if (![200, 404].includes(read.status)) return;
      const base = read.status === 200 ? read.got : '';
      const index = base.split('\n').length - 1;
      if (base && random.chance(0.2)) {
        const { promise, expected, headers, query = '', gap = ' ' } = random.pick(forbiddenPuts(read, earlier));
        ask.call({ kind: 'expect', story, promise, expected, what: `PUT${query} with ${JSON.stringify(headers)}` }, random, user, target + query, { method: 'PUT', headers, body: `never${gap}${word}\n` });
        ask.call({ kind: 'lines-if-changed', story, index }, random, user, target, { headers: { 'if-none-match': read.etag } });
      }
      if (read.etag) earlier = read;
      const text = `${base}${word}\n`;
      const body = random.chance(0.3) ? `\ufeff${text.replaceAll('\n', random.pick(['\r\n', '\r']))}` : text;
      const request = { method: 'PUT', body, headers: naming(read.etag), ...AS_JSON };
      const put = await write(ask, { kind: 'put', story, word, index }, random, user, target, request);
      if (put.status !== 200 || random.chance(0.7)) return;
      await desk.rest(random.int(0, 1500));
      await ask.persist({ kind: 'repeated-put', story, word }, random, user, target, request);
    });
  }
}

/** Two robots PATCH the figures of three rows, while a laptop types in front of them. */
async function patchRows(desk, ask) {
  const [typist, random] = [await ask.laptop('rowtypist'), new Random('rows')];
  let current;
  desk.keepDoing(1600, async i => {
    if (i % 70 === 0) {
      const story = `rows-${i}`;
      await ask.create(random, 'maker', story, '|a=a0;b=b0;c=c0;');
      await typist.open(story);
      if (current) typist.close(current);
      ask.readAtEnd({ kind: 'rows', story }, 'maker', `/api/stories/${story}/text`);
      current = story;
    }
    typist.type(current, '𝒳', { at: 0 });
  });
  for (const user of PATCHERS) {
    desk.keepDoing(2400, async i => {
      const story = current;
      if (!story) return;
      let version;
      const keep = answer => { ({ version } = answer.json); return answer.json.text; };
      const read = await ask.call({ kind: 'rows', story }, random, user, `/api/stories/${story}/proof`, { timeout: 1500, keep });
      if (read.status !== 200) return;
      const rows = random.shuffle([...read.got.matchAll(/([abc])=([^;]*);/g)]).slice(random.int(1, 2))
        .map(({ 1: row, 2: old, index }) => ({ row, old, value: `${user}.${i}`, at: [...read.got.slice(0, index)].length + 2 }));
      await desk.rest(random.int(0, 300));
      const changes = rows.map(({ at, old, value }) => ({ at, deleted: old.length, inserted: value }));
      await write(ask, { kind: 'patch', story, rows }, random, user, `/api/stories/${story}/text`, json('PATCH', { version, changes }));
    });
  }
}

/** A text is written, emptied, and sent again as a held-up copy of its first PUT would be. */
function refillTexts(desk, ask) {
  const random = new Random('refills');
  desk.keepDoing(400, async i => {
    const [story, user, body] = [`emptied-${i}`, 'maker', 'Twelve dead'];
    const target = `/api/stories/${story}/text`;
    const expect = (promise, status, what, path, options) => ask.persist({ kind: 'expect', story, promise, expected: [status], what }, random, user, path, options);
    const { etag } = await ask.create(random, user, story, body);
    await expect(21, 200, 'a repeat of its first PUT', target, { method: 'PUT', body });
    await expect(21, 200, "a PUT with its first PUT's tag", `${target}?allow-empty=true`, { method: 'PUT', headers: naming(etag), body: '' });
    await expect('N33', 428, 'its first PUT, once it was emptied', target, { method: 'PUT', body });
    await desk.rest(10_000);
  });
}

/** One robot sets four fields to one rising number, and another sets a fifth. Each names the fields that it has read. */
function setFields(desk, ask) {
  const random = new Random('fields');
  let story;
  const target = () => `/api/stories/${story}/fields`;
  const set = async (user, fields) => {
    const [about, path] = [{ story }, target()];
    const read = await ask.persist({ kind: 'fields', ...about }, random, user, path, AS_JSON);
    if (read.status !== 200) return;
    await ask.persist({ kind: 'set-fields', ...about, fields, tag: read.etag }, random, user, path, json('PATCH', fields, naming(read.etag)));
    if (read.got.slug && random.chance(0.2)) ask.call({ kind: 'expect', ...about, promise: 'N39', expected: [428], what: 'a new slug with no tag' }, random, user, path, json('PATCH', { slug: 'untagged' }));
  };
  desk.keepDoing(1200, async i => {
    if (i % 60 === 0) {
      await ask.create(random, 'maker', `fields-${i}`, 'Fields');
      story = `fields-${i}`;
      ask.readAtEnd({ kind: 'fields', story }, 'maker', target(), AS_JSON);
    }
    const value = String(i + 1);
    await set('tagger', { slug: value, byline: value, dateline: value, subjects: [`2${value.padStart(7, '0')}`] });
  });
  desk.keepDoing(2800, i => story && set('assigner', { assignee: String(i + 1) }));
  desk.keepDoing(1200, () => { if (story) ask.call({ kind: 'fields', story }, random, 'maker', target(), AS_JSON); });
}

async function startRobots(desk) {
  const ask = await callers(desk, { reporter: [...ADDERS, ...PATCHERS, 'maker', 'rowtypist', 'tagger', 'assigner'] });
  addLines(desk, ask);
  setFields(desk, ask);
  refillTexts(desk, ask);
  await patchRows(desk, ask);
}

module.exports = { startRobots };
