// A share begins with as many stories as the other shares' rounds would have left. Otherwise its refills, moves and backups would have less to copy.
const { naming } = require('./scripts');
const { Random, each, range } = require('./util');

/** A full run leaves about 55 stories a round, with about 8,000 keys in all. */
const [STORIES_A_ROUND, WORDS_A_STORY] = [70, 25];
const WRITERS = 12;

async function fileBackCopy(cluster, rounds) {
  if (rounds === 0) return;
  const random = new Random('back-copy');
  const stories = range(rounds * STORIES_A_ROUND).map(i => `earlier-${i}`);
  await each(await cluster.tokens(range(WRITERS).map(i => `veteran${i}`), 'reporter'), async (token, i) => {
    while (stories.length > 0) {
      const body = range(WORDS_A_STORY).map(() => random.int(0, 36 ** 4).toString(36)).join(' ');
      const { status, text } = await cluster.nodes[i % cluster.nodes.length].insist(`/api/stories/${stories.pop()}/text`, { method: 'PUT', token, headers: naming(), body });
      if (status !== 200) throw new Error(`an earlier story could not be filed: ${status} ${text}`);
    }
  });
}

module.exports = { fileBackCopy };
