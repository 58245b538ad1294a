// Throughout a run, three laptops format one story at once, a script rewrites it, and a link changes after its sign-off (promise 33).
// Each laptop has a line of its own, whose HTML follows from docs/integrate/formatting.md. In the lines below those, all three race.
const { lengthOf } = require('./atoms');
const { startLaptops } = require('./laptops');
const { annotation, author, offerUntilAnswered } = require('./handmade');
const { fact, record } = require('./record');
const { naming, stubbornly } = require('./scripts');
const { Random, each, now, range, within, sha256 } = require('./util');

const WORDS = ['Dow', '<b>&', 'naïve', '𝒳2'];
const OWN_LINE = `${WORDS.join(' ')}\n`;
const WRITERS = 3;
const DRAFT = `${OWN_LINE.repeat(WRITERS)}Police <script> said\nParty\tSeats\nthat two & two were hurt. END`;
const TAGS = { bold: 'strong', italic: 'em', superscript: 'sup', link: 'a' };
const STYLES = [...Object.keys(TAGS), 'subhead', 'bullet', 'number', 'row'];
const SHARED_FROM = WRITERS * lengthOf(OWN_LINE);
const escaped = text => text.replaceAll('&', '&amp;').replaceAll('<', '&lt;').replaceAll('>', '&gt;');

/** Gives each word of a line a style, takes some off again, and returns the HTML that the line must have. */
async function formatOwnLine(laptop, story, line, random) {
  const start = line * lengthOf(OWN_LINE);
  const parts = [];
  let from = start;
  for (const word of WORDS) {
    const mark = { story, from, to: from + lengthOf(word), style: random.pick(Object.keys(TAGS)) };
    const address = mark.style === 'link' ? `https://police.example/?at=${from}&by=${line}` : undefined;
    const isTakenOff = random.chance(0.2);
    await laptop.do('format', { ...mark, value: address });
    if (isTakenOff) await laptop.do('format', { ...mark, value: null });
    parts.push(isTakenOff ? escaped(word) : `<${TAGS[mark.style]}${address ? ` href="${escaped(address)}"` : ''}>${escaped(word)}</${TAGS[mark.style]}>`);
    from = mark.to + 1;
  }
  const block = random.pick(['p', 'h2']);
  if (block === 'h2') await laptop.do('format', { story, from: start, to: start + 1, style: 'subhead' });
  return `<${block}>${parts.join(' ')}</${block}>`;
}

/** A colleague's delete may take a place away, so a request may fail. */
async function race(laptop, story, random) {
  for (const _ of range(8)) {
    const end = await laptop.length(story) - ' END'.length;
    const [from, style] = [random.int(SHARED_FROM + 1, end - 1), random.pick(STYLES)];
    const value = random.chance(0.25) ? null : style === 'link' ? random.pick([`mailto:${laptop.name}@desk.example`, 'tel:112', 'javascript:alert(1)']) : undefined;
    if (random.chance(0.7)) await laptop.try('format', { story, from, to: random.int(from + 1, end), style, value });
    else if (random.chance(0.7)) await laptop.try('type', { story, at: from, text: random.pick(['x', ' é ', '\n', '"']) });
    else await laptop.try('delete', { story, at: from, count: 1 });
  }
}

async function startFormatting(desk) {
  const random = new Random('formatting');
  const laptops = await startLaptops('stylist', WRITERS, [desk.side], { side: true });
  const [first] = laptops;
  const ask = (story, what, options) => stubbornly(desk, random, `/api/stories/${story}/${what}`, { token: first.options.token, ...options });
  const allAre = (story, isReady) => within(120_000, async () => (await each(laptops, laptop => laptop.do('digest', { story }))).every(isReady), 100);
  const allSaved = async story => fact(33, `all formatting of ${story} is saved`, await allAre(story, ({ unsaved }) => unsaved === 0), true);

  /** Tells whether every laptop has got the draft. */
  async function shareDraft(story) {
    await each(laptops, laptop => laptop.open(story));
    await first.do('type', { story, text: DRAFT });
    return allAre(story, ({ length }) => length > 0);
  }

  async function formatTogether(story) {
    const away = random.pick(laptops);
    await away.do('offline');
    const ownLines = await each(laptops, (laptop, line) => formatOwnLine(laptop, story, line, random));
    const textAfterMarks = (await away.do('text', { story })).text;
    fact(33, `the plain text of ${story} after formatting`, textAfterMarks, DRAFT);
    // These cross whatever the race does, which stays clear of the story's end.
    await each([away, laptops.find(laptop => laptop !== away)], laptop => laptop.do('type', { story, at: lengthOf(DRAFT), text: '\t' }));
    await each(laptops, laptop => race(laptop, story, random));
    await away.do('online');
    await allSaved(story);
    return ownLines;
  }

  /** A script's write builds on all that was saved, so a laptop that shows it has the same edits as the nodes. */
  async function rewrite(story) {
    const { text, headers } = await ask(story, 'text');
    const { status } = await ask(story, 'text', { method: 'PUT', headers: naming(headers?.etag), body: `${text} ITEM` });
    fact(21, `a PUT to ${story}`, status, 200);
    await each(laptops, laptop => within(120_000, async () => (await laptop.do('text', { story })).text.endsWith(' ITEM'), 100));
  }

  /** Keys have crossed in a line with a tab, so the story goes out only after an editor's check (promise 27). */
  async function checkTables(story) {
    const { name, options: { token } } = desk.editors[0].laptop;
    const { version, text } = (await ask(story, 'proof')).json;
    const words = { version, from: 0, to: lengthOf(text), sha256: sha256(text) };
    const body = JSON.stringify({ kind: 'release', signedAt: new Date().toISOString(), words });
    const { status, json } = await ask(story, 'sign-offs', { method: 'POST', token, headers: { 'content-type': 'application/json' }, body });
    fact(27, `a sign-off of the crossed table in ${story}`, status, 409);
    const batch = annotation(author(name, 1), JSON.stringify({ check: (json?.tables ?? []).flatMap(({ check }) => check) }), true);
    fact(27, `the check of ${story} is saved`, await offerUntilAnswered(desk, random, { token, story, nonce: 1, batch }, 180_000), true);
  }

  /** The link changes between the editor's reading and her sign-off, and again after it. */
  async function signOff(story, proof) {
    const relink = async value => { await first.do('format', { story, from: 0, to: 3, style: 'link', value }); await allSaved(story); };
    await relink('https://unread.example/');
    const item = await desk.editors[0].signOff(story, 'release', undefined, proof);
    await relink('https://later.example/');
    const [html, ninjs] = await each(['html', 'ninjs'], what => ask(story, `sign-offs/${item?.id}/${what}`, { token: desk.snooper }));
    return [html.text, ninjs.status === 200 ? ninjs.json.bodies[1]?.value : ninjs.text];
  }

  desk.keepDoing(2500, async i => {
    const story = `styled-${i}`;
    if (!(await shareDraft(story))) return fact(14, `the draft of ${story} reaches two colleagues within two minutes`, false, true);
    const ownLines = await formatTogether(story);
    await checkTables(story);
    await rewrite(story);
    const proof = (await ask(story, 'proof')).json;
    const copies = await Promise.all([
      ...range(3).map(() => ask(story, 'html').then(({ node, text }) => ({ who: node, html: text }))),
      ...laptops.map(async laptop => ({ who: laptop.name, html: (await laptop.do('html', { story })).html })),
    ]);
    record.formats.push({ story, at: now(), text: proof.text, ownLines, copies, signed: await signOff(story, proof) });
    await each(laptops, laptop => laptop.close(story));
  });
}

module.exports = { escaped, startFormatting };
