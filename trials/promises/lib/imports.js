// Two users import different stories under one id while a third reads it. The winner's is then exported, and imported again (promises N87 and N88).
const fs = require('node:fs');
const { callers, json, note } = require('./calls');
const { INDEXED_AFTER_MS, sift } = require('./lists');
const { command, scratch } = require('./processes');
const { fact, record } = require('./record');
const { Random, each, now, range, sleep, within } = require('./util');

const IMPORTERS = ['importer0', 'importer1'];
const FILES = 150;

/** A ninjs document, and what an export of it must have. */
function storyOf(word) {
  const expected = { uri: `urn:other-agency:${word}`, headline: `Toll of ${word}`, slug: `SLUG-${word}`, by: 'Zoë 𝒳', text: `The ${word} toll rises, as does CO₂.`, isBold: true };
  const html = `<p>The ${word} toll <b>rises</b>, as does CO<sub>2</sub>.</p><script>never()</script>`;
  const { uri, headline, slug, by } = expected;
  return { expected, document: { uri, language: 'en', slugline: slug, by, headlines: [{ role: 'main', value: headline }], bodies: [{ contentType: 'text/html', value: html }] } };
}

function summary({ uri, headlines, slugline, by, bodies = [] }) {
  const body = type => bodies.find(({ contentType }) => contentType === type)?.value;
  return { uri, headline: headlines?.[0]?.value, slug: slugline, by, text: body('text/plain'), isBold: /<strong>rises<\/strong>/.test(body('text/html')) };
}

async function startImports(desk) {
  const { call, persist, readAtEnd } = await callers(desk, { reporter: [...IMPORTERS, 'exporter'] });
  const random = new Random('imports');
  desk.keepDoing(4000, async i => {
    const story = `imported-${i}`;
    const [target, copy] = [`/api/stories/${story}`, `/api/stories/${story}-copy`];
    const offers = IMPORTERS.map(user => ({ user, ...storyOf(`${user}x${i}`) }));
    const expect = (what, expected, user, path, options) => persist({ kind: 'expect', promise: 'N87', story, what, expected }, random, user, path, options);
    let exported;
    const reading = { keep: answer => summary(exported = answer.json) };

    await expect('an import that is no ninjs', [400], IMPORTERS[0], target, { method: 'PUT', body: '<?xml version="1.0"?><newsItem/>' });
    const [imports] = await Promise.all([
      each(offers, ({ user, expected, document }) => persist({ kind: 'import', story, expected }, random, user, target, json('PUT', document))),
      (async () => { for (const _ of range(4)) await call({ kind: 'export', story }, random, 'exporter', target, { ...reading, timeout: 1500 }); })(),
    ]);
    readAtEnd({ kind: 'export', story }, 'exporter', target, reading);
    const winner = offers[imports.findIndex(({ status }) => [200, 201].includes(status))];
    if (!winner) return;
    await expect('a repeat of an import', [200], winner.user, target, json('PUT', winner.document));
    if ((await persist({ kind: 'export', story }, random, 'exporter', target, reading)).status !== 200) return;
    const { status } = await expect('an import of its export', [200, 201], 'exporter', copy, json('PUT', exported));
    if ([200, 201].includes(status)) await persist({ kind: 'export-of-copy', story, expected: winner.expected }, random, 'exporter', copy, reading);
  });
}

function importRounds(desk) {
  const { cluster } = desk;
  const random = new Random('import rounds');
  const reading = { keep: answer => summary(answer.json) };
  let ask;

  /** Writes a file for each story, and notes its import. */
  function writeFolder(name) {
    fs.mkdirSync(scratch(name));
    return range(FILES).map(i => {
      const [story, { expected, document }] = [`${name}-${i}`, storyOf(`${name} x${i}`)];
      fs.writeFileSync(scratch(name, `${story}.json`), JSON.stringify({ ...document, uri: (expected.uri = `urn:other-agency:${story}`) }));
      return note({ kind: 'import', story, expected, attempts: [] });
    });
  }

  return {
    // A node dies as the first stories of a folder show. The command is run again until it succeeds, and another node then loses its disk.
    'bulk-import': { async prepare() {
      ask = await callers(desk, { reader: ['archivist'] });
    }, async run() {
      const name = `archive${record.rounds.length}`;
      const imports = writeFolder(name);
      const read = (how, { story }) => how({ kind: 'export', story }, random, 'archivist', `/api/stories/${story}`, reading);
      const [dead, wiped] = (desk.harmed = random.shuffle(await cluster.homesOf('hot')).slice(0, 2));
      let result;
      const importing = within(120_000, async () => (result = await command(['import', scratch(name), '--dir', cluster.dir])).status === 0, 500);
      await within(30_000, async () => (await read(ask.call, random.pick(imports))).status === 200);
      await dead.kill();
      await Promise.all([importing, sleep(2000).then(() => dead.start())]);
      fact('N87', `the import of ${name}`, result.status === 0 || result.stderr, true);
      if (result.status !== 0) return {};
      for (const entry of imports) Object.assign(entry, { status: 201, answered: now() });
      await sleep(INDEXED_AFTER_MS);
      const findAll = () => sift(ask, random, 'archivist', 25, `q=${name}`, imports.map(({ story }) => story));
      await findAll();
      await wiped.kill();
      await wiped.wipe();
      await wiped.start();
      return { async afterwards() {
        for (const entry of imports) await read(ask.persist, entry);
        await findAll();
      } };
    } },
  };
}

module.exports = { importRounds, startImports };
