// Two users import different stories under one id while a third reads it. The winner's is then exported, and imported again (promises N87 and N88).
const { callers, json } = require('./calls');
const { Random, each, range } = require('./util');

const IMPORTERS = ['importer0', 'importer1'];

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

module.exports = { startImports };
