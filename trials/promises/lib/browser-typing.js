// Rounds named `browsers+FAULT`: three browsers and two Java laptops work at the end of one story, during that fault.
const { keys } = require('./atoms');
const { Browser } = require('./browser');
const { startLaptops } = require('./laptops');
const { record } = require('./record');
const { Typist } = require('./typists');
const { Random, now, sleep } = require('./util');

const SHORTEST_MS = 15_000;

/** A new story with the homes of `hot`, at which most faults are aimed. The first browser uses the balancer, and the others a home. */
async function openInBrowsers(desk, name, count, fill) {
  const { cluster } = desk;
  const homes = await cluster.homesOf('hot');
  const [story] = await cluster.storiesAt(`${name}story`, 1, its => its.every(node => homes.includes(node)));
  const urls = [desk.balancerUrl, ...new Random(name).shuffle(homes).map(node => node.url)].slice(0, count);
  const users = urls.map((_, i) => `${name}browser${i}`);
  const [tokens, browsers] = await Promise.all([cluster.tokens(users), Promise.all(urls.map((url, i) => Browser.start(desk, users[i], url))), fill(story)]);
  await Promise.all(browsers.map((browser, i) => browser.open(story, tokens[i])));
  return { story, browsers };
}

function withBrowsers(desk, fault) {
  const random = new Random('browsers');
  let story, browsers, typists;

  /** Each is cut off once. One reloads her page meanwhile, and another's browser is killed. */
  async function workThrough(browser, i, isOver) {
    const workUntil = end => browser.work(() => now() < end);
    await workUntil(now() + random.int(500, 6000));
    desk.network.unplug(browser.place);
    const from = now();
    await workUntil(now() + random.int(500, 2500) + (i < 2 ? 0 : 3000));
    if (i < 2) await browser.restart({ crash: i === 0 });
    await workUntil(now() + random.int(0, 1500));
    record.silences.push({ laptops: [browser.identity], from, to: now() });
    desk.network.plugIn(browser.place);
    await browser.work(() => !isOver());
  }

  return { still: fault.still, async prepare() {
    await fault.prepare?.();
    const name = `page${record.rounds.length}-`;
    ({ story, browsers } = await openInBrowsers(desk, name, 3, async id => {
      typists = (await startLaptops(`${name}laptop`, 2, desk.desks)).map(laptop => Object.assign(new Typist(laptop, { tally: true }), { haste: 2 }));
      await Promise.all(typists.map(typist => typist.turnTo(id)));
      await typists[0].laptop.type(id, keys(60));
      await typists[0].laptop.saved(id);
    }));
  }, async run() {
    let isOver = false;
    for (const typist of typists) typist.start();
    const reading = setInterval(() => desk.read(desk.anyNode(random), story), 150);
    const working = Promise.all(random.shuffle(browsers).map((browser, i) => workThrough(browser, i, () => isOver)));
    await sleep(SHORTEST_MS / 3);
    const [outcome = {}] = await Promise.all([fault.run(), sleep(SHORTEST_MS * 2 / 3)]);
    isOver = true;
    await working;
    clearInterval(reading);
    for (const typist of typists) typist.stop();
    return { ...outcome, tagged: [...outcome.tagged ?? [], story], async afterwards() {
      await outcome.afterwards?.();
      await Promise.all([...browsers.map(browser => desk.dismiss(browser)), ...typists.map(({ laptop }) => laptop.stop())]);
    } };
  } };
}

module.exports = { openInBrowsers, withBrowsers };
