// Two users' scripts write to one story at the same moment, by PUT and by PATCH (promise 21).
const { startLaptops } = require('./laptops');
const { record } = require('./record');
const { stubbornly } = require('./scripts');
const { Random, sleep } = require('./util');

const RACES_IN_A_STORY = 30;

/**
 * Sends the writes together, and reads the story while they run and once they are answered. Each write puts its `word` in the place of `old`.
 * The judge requires exactly `winners` of them to get 200, and the rest `refusal`.
 */
async function race(desk, random, story, entry, writes) {
  const target = `/api/stories/${story}/text`;
  const glimpse = sleep(random.int(0, 200)).then(() => desk.anyNode(random).http(target, { timeout: 1500 }));
  const outcomes = await Promise.all(writes.map(async ({ word, old, ...request }) => {
    const attempts = [];
    await sleep(random.pick([0, 0, 5, 40]));
    const { status } = await stubbornly(desk, random, target, request, attempts);
    return { word, old, status, attempts: structuredClone(attempts) };
  }));
  const [during, after] = [await glimpse, await stubbornly(desk, random, target, {})];
  record.races.push({ story, refusal: 412, ...entry, writes: outcomes, during: during.status === 200 ? during.text : undefined, after: after.text });
}

async function startRaces(desk) {
  const [tokens, [typist]] = await Promise.all([desk.cluster.tokens(['racer0', 'racer1'], 'reporter'), startLaptops('bystander', 1, [desk.side], { side: true })]);
  const figures = text => text.match(/Dead: (\S+) Hurt: (\S+)/)?.slice(1) ?? ['', ''];

  async function begin(random, name, i) {
    const story = `${name}-${Math.floor(i / RACES_IN_A_STORY)}`;
    if (i % RACES_IN_A_STORY === 0) await stubbornly(desk, random, `/api/stories/${story}/text`, { method: 'PUT', token: tokens[0], body: 'Dead: none Hurt: nobody' });
    return story;
  }

  // Both name the same text, or neither names any. They change one figure, or one each.
  const putting = new Random('races/put');
  desk.keepDoing(800, async i => {
    const story = await begin(putting, 'duel', i);
    const { text: before, headers } = await stubbornly(desk, putting, `/api/stories/${story}/text`, {});
    const [hasTag, apart] = [i % 6 < 5, putting.chance(0.5)];
    await race(desk, putting, story, { how: 'PUT', before, ...(hasTag ? { winners: 1 } : { winners: 0, refusal: 428 }) }, tokens.map((token, user) => {
      const [old, word] = [figures(before)[apart ? user : 0], `u${user}r${i}x`];
      return { old, word, method: 'PUT', token, headers: hasTag ? { 'if-match': headers?.etag ?? '"unread"' } : {}, body: before.replace(old, word) };
    }));
  });

  // A colleague types before the figures meanwhile, which moves them and must refuse nobody.
  const patching = new Random('races/patch');
  desk.keepDoing(800, async i => {
    const story = await begin(patching, 'tally', i);
    if (!typist.stories.has(story)) await typist.open(story);
    const { text: before, version } = (await stubbornly(desk, patching, `/api/stories/${story}/proof`, {})).json;
    const apart = patching.chance(0.5);
    await typist.type(story, '𝒳 ', { at: 0 });
    if (patching.chance(0.5)) await typist.saved(story);
    await race(desk, patching, story, { how: 'PATCH', before, winners: apart ? 2 : 1 }, tokens.map((token, user) => {
      const [old, word] = [figures(before)[apart ? user : 0], `u${user}r${i}x`];
      const change = { at: [...before.slice(0, before.indexOf(old))].length, deleted: old.length, inserted: word };
      return { old, word, method: 'PATCH', token, body: JSON.stringify({ version, changes: [change] }) };
    }));
  });
}

module.exports = { startRaces };
