// Readers search in three languages and by every filter, while two editors send one story at once and then stop it (promises N93 to N95).
const { callers, json } = require('./calls');
const { INDEXED_AFTER_MS, sift } = require('./lists');
const { Random, each, sleep } = require('./util');

const STORIES = {
  de: { writer: 'sifter0', text: 'Die Wahlen in Köln brachten 1.200 Stimmen', fields: { language: 'de', urgency: '2', assignee: 'assigned' } },
  fr: { writer: 'sifter0', text: "L'élection et les journaux", fields: { language: 'fr', urgency: '5', state: 'ready' } },
  en: { writer: 'sifter1', text: 'The senators voted, with 1,200 watching', fields: { language: 'en', slug: 'BANNED' } },
};
/** Each filter, and the stories that it must find. */
const FOUND = {
  'q=Wahl': ['de'], 'q=koln': ['de'], 'q="Wahl"': [], 'q=journal': ['fr'], 'q=election': ['fr'], 'q=1200': ['de', 'en'],
  'q=senator votes': ['en'], 'q="senators voted"': ['en'], 'q="senator votes"': [],
  'urgency=3': ['de'], 'urgency=5': ['de', 'fr'], 'assignee=assigned': ['de'], 'for-me=true': ['de'], 'state=ready': ['fr'], 'state=draft': ['de', 'en'],
  'writer=SIFTER0': ['de', 'fr'], 'language=de&language=en': ['de', 'en'], 'since=2020-01-01': ['de', 'fr', 'en'], 'before=2020-01-01': [],
};
const STATE_AFTER = { release: 'released', hold: 'held', kill: 'killed' };

async function siftDesk(name, ask, random, editors) {
  const idOf = key => `${name}-${key}`;
  const find = (promise, filter, keys) => sift(ask, random, 'assigned', promise, `desk=${name}&${encodeURI(filter)}`, keys.map(idOf));
  const story = idOf('en');
  const filed = await each(Object.entries(STORIES), async ([key, { writer, text, fields }]) => [
    await ask.create(random, writer, idOf(key), text),
    await ask.prepare(random, writer, idOf(key), 'headline', { method: 'PUT', body: 'A banned name' }),
    await ask.prepare(random, writer, idOf(key), 'fields', json('PATCH', { desk: name, ...fields })),
  ]);
  if (filed.flat().some(({ status }) => status !== 200)) return;
  await sleep(INDEXED_AFTER_MS);
  for (const [filter, keys] of Object.entries(FOUND)) await find(filter.startsWith('q=') ? 'N93' : 'N94', filter, keys);

  const proof = await editors[0].get(story, 'proof');
  let last = (await each(editors, editor => editor.signOff(story, 'release', undefined, proof, undefined, { options: { onlyItem: true } }))).find(Boolean);
  while (last && editors[0].desk.running) {
    await sleep(INDEXED_AFTER_MS);
    for (const state of Object.values(STATE_AFTER)) await find('N94', `wire=${state}`, state === STATE_AFTER[last.kind] ? ['en'] : []);
    await find('N94', 'wire=none', ['de', 'fr']);
    if (last.kind === 'kill') return;
    last = await random.pick(editors).signOff(story, last.kind === 'hold' ? 'kill' : 'hold', last, undefined, undefined, { options: { withoutHeadline: random.chance(0.6) } });
  }
}

async function startFilters(desk) {
  const ask = await callers(desk, { reporter: ['sifter0', 'sifter1', 'assigned'] });
  const random = new Random('filters');
  desk.keepDoing(4000, i => siftDesk(`sifted${i}`, ask, random, desk.editors.slice(0, 2)));
}

module.exports = { startFilters };
