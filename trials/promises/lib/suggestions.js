// Throughout a run, three editors accept one suggestion at once, through any nodes, while a fourth may reject it (promise 34).
const { annotation, author, firstWords, hex, offerUntilAnswered } = require('./handmade');
const { fact, record } = require('./record');
const { naming, stubbornly } = require('./scripts');
const { Random, each, now } = require('./util');

const DRAFT = 'Police said 12 people were hurt in Bern today.';
const WRITER = 'suggester';
/** The nonces of the writer's authors, one for each edit. */
const [TEXT, FRESH, STALE, REJECTION] = [1, 2, 3, 4];
const idOf = (nonce, step = 0) => `${hex(nonce)}:${step}:${WRITER}`;

/** Its passage is the old word, with a space on each side. */
function suggestion(old, wanted) {
  const [quote, at] = [` ${old} `, DRAFT.indexOf(` ${old} `)];
  return { comment: 'start', at: Date.now(), text: wanted, first: idOf(TEXT, at), last: idOf(TEXT, at + quote.length - 1), quote, from: 1, to: 1 + old.length };
}

async function startSuggestions(desk) {
  const random = new Random('suggestions');
  const [token, ...accepters] = await desk.cluster.tokens([WRITER, 'accepter0', 'accepter1', 'accepter2']);

  desk.keepDoing(2500, async i => {
    const story = `suggested-${i}`;
    const ask = (what, options, attempts) => stubbornly(desk, random, `/api/stories/${story}/${what}`, { token, ...options }, attempts);
    const save = async (nonce, batch) => fact(34, `edit ${nonce} of ${story} is saved`, await offerUntilAnswered(desk, random, { token, story, nonce, batch }, 180_000), true);
    const annotate = (nonce, body) => save(nonce, annotation(author(WRITER, nonce), JSON.stringify(body)));
    const accept = async (nonce, version, accepter) => {
      const attempts = [];
      const body = JSON.stringify({ suggestion: idOf(nonce), version });
      const { status } = await ask('acceptances', { method: 'POST', token: accepter, headers: { 'content-type': 'application/json' }, body }, attempts);
      return { status, attempts };
    };

    await save(TEXT, firstWords(author(WRITER, TEXT), DRAFT));
    await annotate(FRESH, suggestion('12', 'thirteen'));
    await annotate(STALE, suggestion('Bern', 'Basel'));
    const { headers } = await ask('text');
    const older = (await ask('proof')).json;
    const corrected = DRAFT.replace('Bern', 'Berne');
    fact(21, `a PUT to ${story}`, (await ask('text', { method: 'PUT', headers: naming(headers?.etag), body: corrected })).status, 200);
    const proof = (await ask('proof')).json;
    // The wire's judge holds this item to the text of the proof.
    if (i % 3 === 0) await desk.editors[1].signOff(story, 'release', undefined, proof);
    const [acceptances, stale] = await Promise.all([
      each(accepters, accepter => accept(FRESH, random.pick([older, proof]).version, accepter)),
      accept(STALE, random.pick([older, proof]).version, accepters[0]),
      random.chance(0.5) && annotate(REJECTION, { comment: 'resolve', at: Date.now(), thread: idOf(FRESH), seen: 0 }),
    ]);
    const texts = { before: proof.text, after: (await ask('text')).text };
    record.suggestions.push({ story, at: now(), acceptances, stale, texts, due: { before: corrected, after: corrected.replace('12', 'thirteen') } });
  });
}

/** By now every abandoned attempt has had its chance to make the change again. */
async function readSuggestions(cluster) {
  for (const { story, texts } of record.suggestions) texts.last = (await cluster.nodes[0].insist(`/api/stories/${story}/text`)).text;
}

module.exports = { readSuggestions, startSuggestions };
