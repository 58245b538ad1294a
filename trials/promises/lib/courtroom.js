// A round in which a reporter's browser fetches stories ahead while homes fail. She then reads and edits them with no network (promise 35).
const { search, wordOf } = require('./admin');
const { Browser, ON_DISK_AFTER_MS } = require('./browser');
const { startLaptops } = require('./laptops');
const { fact, record } = require('./record');
const { Random, each, now, sleep, within } = require('./util');

/** Why each story should be on her laptop. She has written the last too, but it is restricted, and so should not be. */
const REASONS = ['own', 'own', 'assigned', 'kept', 'kept', 'restricted'];
const PATIENCE_MS = 60_000;
const isDue = ({ why }) => why !== 'restricted';

function courtroom(desk) {
  const { cluster, network } = desk;
  const random = new Random('courtroom');
  let browser, atHome, colleague, keyword, copies;

  const keepButton = ({ story }) => browser.button('Keep offline').and(browser.page.locator(`[data-story="${story}"]`));
  const readClaim = async copy => ({ says: await keepButton(copy).getAttribute('title'), at: now() });
  const nodesText = async ({ story }) => (await desk.anyNode(random).insist(`/api/stories/${story}/text`)).text;

  /** Her own stories are written on another laptop of hers. */
  async function file({ story, why }) {
    const writer = why === 'own' || why === 'restricted' ? atHome : colleague;
    await writer.open(story);
    await writer.type(story, `${keyword} `);
    if (why === 'assigned') await writer.field(story, 'assignee', atHome.name);
    await writer.saved(story);
    if (why === 'restricted') {
      const body = JSON.stringify({ users: { [atHome.name]: 'manage', [colleague.name]: 'write' } });
      const { status } = await cluster.nodes[0].insist(`/api/stories/${story}/access`, { method: 'PUT', token: atHome.options.token, headers: { 'content-type': 'application/json' }, body });
      fact(31, `a change to the list of ${story}`, status, 200);
    }
    if (writer === atHome) await colleague.open(story);
  }

  async function addWord({ story, words }) {
    const entry = { word: `word${words.length} ` };
    words.push(entry);
    entry.edit = await colleague.type(story, entry.word, { at: -1 });
  }

  /** She only looks at the list, and keeps some of its stories. */
  async function waitAtTheList() {
    for (const copy of copies) copy.wanted = now();
    await browser.page.goto(`${browser.url}/#token=${atHome.options.token}`);
    await browser.page.getByRole('searchbox').fill(keyword);
    for (const copy of copies.filter(({ why }) => why === 'kept')) {
      await keepButton(copy).waitFor({ timeout: PATIENCE_MS });
      copy.wanted = now();
      await keepButton(copy).press('Enter');
    }
    await each(copies.filter(isDue), copy => within(PATIENCE_MS, async () => /Copy from/.test((copy.claim = await readClaim(copy)).says), 200));
    await browser.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  }

  /** What the story's page shows once it has read its storage. A story that is not there stays blank. */
  async function visit({ story }, patience) {
    await browser.page.goto(`${browser.url}/stories/${story}`);
    return await within(patience, async () => (await browser.look())?.text, 50) || '';
  }

  async function workOffline() {
    for (const copy of copies) {
      copy.shown = await visit(copy, isDue(copy) ? 10_000 : 2000);
      if (!copy.shown || !isDue(copy)) continue;
      copy.offlineClaim = await readClaim(copy);
      await browser.readyToType();
      await browser.page.keyboard.insertText((copy.typed = 'verdict '));
      await sleep(ON_DISK_AFTER_MS);
    }
    await browser.crash();
    for (const copy of copies.filter(({ typed }) => typed)) copy.afterCrash = await visit(copy, 10_000);
    await browser.page.goto(browser.url);
  }

  /** She comes back with the list on her screen, so her edits must go though none of their stories is open. */
  async function spendTheDay(faults) {
    await waitAtTheList();
    network.unplug(browser.place);
    for (const copy of copies) copy.unplugged = now();
    await Promise.all([workOffline(), faults]);
    network.plugIn(browser.place);
  }

  async function harm([lost, stalled]) {
    desk.harmed = [lost, stalled];
    await Promise.all([
      sleep(random.int(0, 2500)).then(() => lost.kill()).then(() => lost.wipe()).then(() => lost.start()),
      sleep(random.int(0, 3000)).then(async () => { stalled.pause(); await sleep(2000); stalled.resume(); }),
    ]);
  }

  return {
    courtroom: { async prepare() {
      const name = `court${record.rounds.length}-`;
      this.homes = random.shuffle(await cluster.homesOf('hot'));
      const stories = await cluster.storiesAt(name, REASONS.length, homes => homes.includes(this.homes[0]));
      keyword = wordOf(90_000 + record.rounds.length);
      copies = stories.map((story, i) => ({ story, why: REASONS[i], draft: `${keyword} `, words: [] }));
      [[atHome, colleague], browser] = await Promise.all([startLaptops(`${name}user`, 2, [desk.side], { side: true }), Browser.start(desk, `${name}browser`, this.homes[2].url)]);
      await each(copies, file);
      await atHome.stop();
      // A list may lag (promise 25), and the page asks for its own only every five minutes.
      const finds = async (node, query, count) => (await search(node, atHome.options.token, query)).stories?.length === count;
      const queries = { [`q=${keyword}`]: 6, 'mine=true': 3, [`assignee=${atHome.name}`]: 1 };
      await each(cluster.nodes, node => each(Object.entries(queries), query => within(PATIENCE_MS, () => finds(node, ...query), 300)));
    }, async run() {
      const typing = setInterval(() => copies.forEach(addWord), 400);
      await sleep(1000);
      const faults = harm(this.homes);
      const failure = await spendTheDay(faults).catch(error => error.message);
      clearInterval(typing);
      await faults;
      fact(35, `the day of ${browser.name}`, failure ?? 'went as planned', 'went as planned');
      return { async afterwards() {
        await each(copies, async copy => {
          await colleague.saved(copy.story);
          await within(PATIENCE_MS, async () => (copy.last = await nodesText(copy)).includes(copy.typed ?? ''), 200);
          if (!failure) record.offlineCopies.push({ ...copy, words: copy.words.map(({ word, edit }) => ({ word, saved: edit?.saved })) });
        });
        await Promise.all([desk.dismiss(browser), colleague.stop()]);
      } };
    } },
  };
}

module.exports = { courtroom };
