// Readers who page through desks, and an editor who waits for stories to be handed in (promises N40 to N42).
const { callers, json, note } = require('./calls');
const { Random, each, now, range, sleep } = require('./util');

/** Each filter, and the stories that it must find. */
const FILTERS = {
  '': () => true,
  '&language=en': ({ language }) => language !== 'fr',
  '&q=US': ({ isAmerican }) => isAmerican,
  '&q=senate+-US': ({ isAmerican }) => !isAmerican,
  '&q=%22senate+votes%22': ({ isAmerican }) => isAmerican,
};
const FILERS = ['deskfiler0', 'deskfiler1', 'deskfiler2'];
/** Longer than the 3 s by which a list may lag. */
const INDEXED_AFTER_MS = 3500;

/** Asks for a list that fits one page. If it says that it is whole, it must have just the `wanted` stories. */
function sift(ask, random, user, promise, query, wanted) {
  const keep = ({ json: { partial, stories } }) => ({ partial, ids: stories.map(({ id }) => id) });
  return ask.persist({ kind: 'sift', promise, what: query, wanted }, random, user, `/api/stories?${query}&limit=200`, { keep });
}

/** Desks of 18 stories that never change again are paged through, slowly, by a member of their lists and by an outsider. */
function pageThroughDesks(desk, ask) {
  const random = new Random('lists');
  const filed = [];
  desk.keepDoing(400, async i => {
    const name = `paged${i}`;
    const stories = range(18).map(j => ({ id: `${name}-${j}`, language: random.pick(['en', 'en-GB', 'fr']), isRestricted: j % 4 === 3, isAmerican: j % 3 === 0 }));
    await each(FILERS, async (user, lane) => {
      for (const { id, language, isRestricted, isAmerican } of stories.filter((_, j) => j % FILERS.length === lane)) {
        await ask.create(random, user, id, isAmerican ? 'The U.S. Senate votes' : 'Votes in the Senate');
        await ask.prepare(random, user, id, 'fields', json('PATCH', { desk: name, language }));
        if (isRestricted) await ask.prepare(random, user, id, 'access', json('PUT', { users: { [user]: 'manage', insider: 'read' } }));
      }
    });
    await sleep(INDEXED_AFTER_MS);
    filed.push({ name, stories });
    await desk.rest(25_000);
  });
  const keep = ({ json: { partial, count, cursor, stories } }) => ({ partial, count, cursor, rows: stories.map(({ id, changedAtMillis }) => ({ id, changedAtMillis })) });
  for (const [reader, user] of ['insider', 'outsider', 'insider', 'outsider'].entries()) {
    desk.keepDoing(2000, async i => {
      if (filed.length === 0) return;
      const { name, stories } = random.pick(filed.slice(-3));
      const [filter, longestGap] = [random.pick(['', '', ...Object.keys(FILTERS)]), random.pick([100, 1500, 6000])];
      const wanted = stories.filter(story => FILTERS[filter](story) && (!story.isRestricted || user === 'insider')).map(({ id }) => id);
      const about = { kind: 'page', what: name + filter, walk: `${reader}/${i}`, wanted };
      for (let cursor = ''; cursor !== null && desk.running; await desk.rest(random.int(0, longestGap))) {
        const { status, got } = await ask.persist(about, random, user, `/api/stories?desk=${name}${filter}&count=true&limit=4${cursor && `&cursor=${cursor}`}`, { keep });
        if (status !== 200 || got.partial) return;
        ({ cursor } = got);
      }
    });
  }
}

/** Eight stories are handed in and taken back, while an editor waits for news. */
async function handIn(desk, ask) {
  const [reporter, random] = [await ask.laptop('hander'), new Random('hand-ins')];
  const stories = range(8).map(i => ({ story: `handed-${i}`, isReady: false }));
  await each(stories, async ({ story }) => {
    await reporter.open(story);
    await reporter.type(story, 'Words');
    await reporter.field(story, 'desk', 'handed');
  });
  desk.keepDoing(400, async () => {
    const chosen = random.pick(stories);
    chosen.isReady = !chosen.isReady;
    const entry = note({ kind: 'hand-in', ...chosen });
    await reporter.field(entry.story, 'state', entry.isReady ? 'ready' : 'draft');
    if (await reporter.saved(entry.story)) entry.answered = now();
    await desk.rest(9600);
  });
  let unlike = '';
  const keep = ({ json: queue }) => ({ ...queue, stories: queue.stories.map(({ id }) => id) });
  desk.keepDoing(800, async () => {
    const { status, got } = await ask.call({ kind: 'queue' }, random, 'slot', `/api/ready?desk=handed${unlike}`, { timeout: 18_000, keep });
    if (status === 200 && !got.partial) unlike = `&unlike=${got.digest}`;
  });
}

async function startLists(desk) {
  const ask = await callers(desk, { reader: ['insider', 'outsider'], reporter: [...FILERS, 'hander'], editor: ['slot'] });
  pageThroughDesks(desk, ask);
  await handIn(desk, ask);
}

module.exports = { INDEXED_AFTER_MS, sift, startLists };
