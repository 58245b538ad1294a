// A restore loses a script's edit, which laptops had seen before they typed. It must come back, and so must their own words (promises 3, 7 and 24).
const { startLaptops } = require('./laptops');
const { fact } = require('./record');
const { naming } = require('./scripts');
const { sleep, within } = require('./util');

const [BACKED_UP, LOST] = ['The jury is back.\nTally: ', 'The jury is back.\nTally: seven to five'];
/** Where each reporter types, whether that is saved before the restore, and whether the script is run again before the laptop returns, which gives its words twice. */
const CASES = [
  { after: 'is back', saved: true, again: true },
  { after: 'is back', saved: false, again: false },
  { after: 'seven', saved: true, again: false },
  { after: 'to five', saved: true, again: true },
].map((each, i) => ({ ...each, story: `recount${i}` }));
const WITNESSED = 'witnessed';

/** An author corrects a story, and her laptop is then lost. Two colleagues had it open, and typed nothing. */
async function correctBeforeWitnesses(author, witnesses) {
  await Promise.all([author, ...witnesses].map(laptop => laptop.open(WITNESSED)));
  await author.backspace(WITNESSED, 4, { after: 'is back' });
  await author.type(WITNESSED, 'still out');
  await Promise.all(witnesses.map(laptop => within(20_000, async () => (await laptop.do('text', { story: WITNESSED })).text.includes('still out'))));
  await Promise.all([author, ...witnesses].map(laptop => laptop.do('stop')));
}

/** Somebody writes in the restored story first. Then both colleagues return together, and the correction must be there once. */
async function returnOthersEdits(cluster, witnesses) {
  const [token, ...tokens] = await cluster.tokens(['latecomer', ...witnesses.map(laptop => laptop.name)]);
  await put(cluster, token, WITNESSED, `${BACKED_UP}unknown`);
  await Promise.all(witnesses.map((laptop, i) => laptop.start({ token: tokens[i], servers: cluster.urls(i) }).then(() => laptop.open(WITNESSED))));
  const expected = `${BACKED_UP.replace('back', 'still out')}unknown`;
  let copies;
  await within(60_000, async () => {
    copies = await Promise.all([cluster.nodes[0].insist(`/api/stories/${WITNESSED}/text`), ...witnesses.map(laptop => laptop.do('text', { story: WITNESSED }))]);
    return copies.every(({ text }) => text === expected);
  }, 500);
  for (const { text } of copies) fact(24, "a copy of a story, up to 60 s after colleagues could return a lost laptop's correction", text, expected);
}

async function put(cluster, token, story, body) {
  const target = `/api/stories/${story}/text`;
  const headers = naming((await cluster.nodes[0].insist(target)).headers?.etag);
  const { status, text } = await cluster.nodes[0].insist(target, { method: 'PUT', token, headers, body });
  fact(21, `a PUT to ${story}`, status === 200 || `${status} ${text}`, true);
}

async function writeBeforeBackup({ cluster }) {
  const [token] = await cluster.tokens(['teller'], 'reporter');
  for (const { story } of [...CASES, { story: WITNESSED }]) await put(cluster, token, story, BACKED_UP);
}

/** Gives the reporters' laptops, which are on the host `side`. */
async function writeAfterBackup({ cluster, side }) {
  const [[token], laptops] = await Promise.all([cluster.tokens(['teller'], 'reporter'), startLaptops('recounter', CASES.length + 3, [side], { side: true })]);
  await Promise.all(CASES.map(async ({ story, after, saved }, i) => {
    await put(cluster, token, story, LOST);
    await laptops[i].open(story);
    if (!saved) await laptops[i].do('offline');
    await laptops[i].type(story, ' EARLIER', { after });
    await (saved ? laptops[i].saved(story) : sleep(1000));
  }));
  await correctBeforeWitnesses(laptops.pop(), laptops.slice(CASES.length));
  return laptops;
}

async function writeAfterRestore(cluster, laptops) {
  const [token, ...tokens] = await cluster.tokens(['teller', ...laptops.map(laptop => laptop.name)]);
  await Promise.all(CASES.map(async ({ story, again }, i) => {
    const laptop = laptops[i];
    if (again) await put(cluster, token, story, LOST);
    await laptop.start({ token: tokens[i], servers: cluster.urls(i) });
    await laptop.open(story);
    await sleep(1000 * i);
    await laptop.type(story, 'LATER ', { at: 0 });
    let [saved, own, digest] = [];
    await within(60_000, async () => {
      [{ text: saved }, { text: own }, digest] = await Promise.all([cluster.nodes[0].insist(`/api/stories/${story}/text`), laptop.do('text', { story }), laptop.do('digest', { story })]);
      return saved === own && digest.unsaved === 0;
    }, 500);
    const what = `${story}, up to 60 s after a restore lost a script's edit:`;
    const times = word => saved.split(word).length - 1;
    fact(24, `${what} copies of the reporter's earlier word in ${JSON.stringify(saved)}`, times('EARLIER'), 1);
    fact(3, `${what} copies of the reporter's later word in ${JSON.stringify(saved)}`, times('LATER'), 1);
    fact(24, `${what} the rest`, saved.replace(' EARLIER', '').replace('LATER ', ''), again ? LOST + LOST.slice(BACKED_UP.length) : LOST);
    fact(7, `${what} the laptop's text`, own, saved);
  }));
  await returnOthersEdits(cluster, laptops.slice(CASES.length));
}

module.exports = { writeBeforeBackup, writeAfterBackup, writeAfterRestore };
