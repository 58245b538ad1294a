// A round in which editors' browsers clash, check marks, comment and spike while homes fail (promises 27, 29 and 30).
const { Browser } = require('./browser');
const { openInBrowsers } = require('./browser-typing');
const { startLaptops } = require('./laptops');
const { fact, record } = require('./record');
const { stubbornly } = require('./scripts');
const { Random, sleep, within } = require('./util');

/** Who changes a sentence, in order, and whether it must be marked. `away` and `laptop` are offline, and `early` is away before she leaves. */
const SCENES = [[['away', 'here'], true], [['away', 'script'], true], [['laptop', 'here'], true], [['away', 'laptop'], true],
  [['away'], false], [['here'], false], [['laptop'], false], [['early', 'here'], false], [['early', 'away'], false]];
const PLACES = ['Alba', 'Bern', 'Cork', 'Doha', 'Eger', 'Faro', 'Gera', 'Hull', 'Ibra'];
const READING_MS = 3500;

function browserReview(desk) {
  const { cluster, network } = desk;
  const random = new Random('review');

  async function select({ page, editor }, words) {
    await editor.focus();
    for (const chord of ['Control+Home', 'Control+f']) await page.keyboard.press(chord);
    await page.getByRole('textbox', { name: 'Find' }).fill(words);
    for (const chord of ['End', 'Enter', 'Escape']) await page.keyboard.press(chord);
  }

  const thread = ({ page }, words) => page.getByRole('article', { name: /^Comment by/ }).filter({ hasText: words });
  async function reply(browser, to, words) {
    await thread(browser, to).click();
    await thread(browser, to).getByRole('textbox', { name: 'Reply' }).fill(words);
    await browser.page.keyboard.press('Enter');
  }
  async function showPane(browser, name) {
    const button = browser.button(name).first();
    if (![await button.getAttribute('aria-pressed'), await button.getAttribute('aria-expanded')].includes('true')) await button.click();
  }

  const marks = async ({ page }) => (await page.locator('.cm-line .clash').allTextContents()).join('').match(/[A-Z][a-z]{3}(?= police)/g)?.join() ?? '';
  const state = ({ page }) => page.getByRole('group', { name: 'State of the story' }).getByRole('status').textContent();
  const threads = async browser => (await thread(browser, /./).locator('.said').evaluateAll(rows => rows.map(row => ['strong', 'p'].map(tag => row.querySelector(tag)?.textContent).join(': ')))).join(' | ');
  async function warning(browser) {
    await showPane(browser, /^Wire/);
    await browser.button('Sign off…').click();
    await browser.button('Send to the wire').waitFor();
    const said = await browser.page.getByRole('dialog').getByText(/cards? not checked/).allTextContents();
    await browser.page.keyboard.press('Escape');
    return Number(/\d+/.exec(said[0]) ?? 0);
  }

  /** The page works these out after the text has come, so it gets a moment. */
  async function shows(promise, browser, what, read, expected) {
    let got;
    await within(5000, async () => (got = await read(browser)) === expected, 200);
    fact(promise, `${what} on the screen of ${browser.name}`, got, expected);
  }

  async function loseDisk(node) {
    await node.kill();
    await node.wipe();
    await node.start();
  }

  return {
    'browser-review': { async prepare() {
      const name = `review${record.rounds.length}-`;
      this.scenes = random.shuffle(SCENES).map(([who, isMarked], i) => ({ who, isMarked, place: PLACES[i], words: [`said${i}`, `hurt${i}`] }));
      this.draft = this.scenes.map(({ place, words }) => `${place} police ${words[0]} that two people were ${words[1]} today.`).join('\n');
      [[this.laptop], [this.robot, this.lateToken]] = await Promise.all([startLaptops(`${name}laptop`, 1, [desk.side], { side: true }), cluster.tokens([`${name}robot`, `${name}late`])]);
      Object.assign(this, await openInBrowsers(desk, name, 2, story => cluster.nodes[0].insist(`/api/stories/${story}/text`, { method: 'PUT', body: this.draft })));
      this.late = await Browser.start(desk, `${name}late`, desk.balancerUrl);
    }, async run() {
      const { story, scenes, laptop, late, browsers: [away, here] } = this;
      const target = `/api/stories/${story}/text`;
      const retype = async (browser, old, wanted) => { await select(browser, old); await browser.page.keyboard.type(wanted, { delay: 20 }); };
      const change = {
        early: (old, wanted) => retype(away, old, wanted),
        away: (old, wanted) => retype(away, old, wanted),
        here: (old, wanted) => retype(here, old, wanted),
        async laptop(old, wanted) {
          await laptop.backspace(story, old.length, { after: old });
          await laptop.type(story, wanted);
        },
        async script(old, wanted) {
          const { text, headers } = await cluster.nodes.find(node => !desk.harmed.includes(node)).insist(target);
          await stubbornly(desk, random, target, { method: 'PUT', token: this.robot, headers: { 'if-match': headers.etag }, body: text.replace(old, wanted) });
        },
      };
      let expected = this.draft;
      const play = async actor => {
        for (const { who, words } of scenes.filter(scene => scene.who.includes(actor))) {
          const old = words[who.indexOf(actor)];
          const wanted = old.replace('said', 'denied').replace('hurt', 'killed');
          expected = expected.replace(old, wanted);
          await change[actor].call(this, old, wanted);
        }
      };

      await play('early');
      for (const [words, text] of [[scenes[0].place, 'Which force?'], [scenes[8].place, 'Spelling?']]) {
        await select(here, words);
        await here.page.keyboard.press('Control+Alt+m');
        await here.page.keyboard.type(text);
        await here.page.keyboard.press('Enter');
      }
      await Promise.all([away, here].map(browser => browser.says(/^Saved$/)));
      await showPane(away, /^Comments/);
      await Promise.all([thread(away, 'Spelling?').waitFor(), laptop.open(story), sleep(READING_MS)]);

      // The node that served one page dies with its disk, and another home stalls.
      const homes = await cluster.homesOf(story);
      const lost = homes.find(node => node.url === here.url) ?? homes[0];
      const [stalled, third] = random.shuffle(homes.filter(node => node !== lost));
      desk.harmed = [lost, stalled];
      network.unplug(away.place);
      await laptop.do('offline');
      await Promise.all([
        sleep(random.int(0, 1500)).then(() => loseDisk(lost)),
        sleep(random.int(0, 3000)).then(async () => { stalled.pause(); await sleep(2000); stalled.resume(); }),
        play('laptop'),
        (async () => {
          await play('away');
          await reply(away, 'Which force?', 'The county force.');
          await away.button('Ready for the desk').click();
          await away.restart({ crash: true });
        })(),
        (async () => {
          await play('script');
          await within(30_000, async () => (await here.look()).text.includes(`killed${scenes.findIndex(scene => scene.who.includes('script'))}`));
          await play('here');
          for (const words of ['Which force?', 'Spelling?']) {
            await thread(here, words).click();
            await thread(here, words).getByRole('button', { name: 'Resolve' }).click();
          }
          await here.button('Spike').click();
        })(),
      ]);
      await cluster.whole(60_000);
      network.plugIn(away.place);
      await Promise.all([laptop.do('online'), sleep(random.int(0, 600)).then(() => third.kill()).then(() => third.start())]);

      return { others: [story], afterwards: async () => {
        await late.open(story, this.lateToken);
        const all = [away, here, late];
        const marked = scenes.filter(scene => scene.isMarked).map(scene => scene.place);
        fact(6, `the merged text of ${story}`, (await third.insist(target)).text, expected);
        await Promise.all(all.map(async browser => {
          await shows(27, browser, `the marked sentences (${scenes.map(({ place, who }) => `${place}: ${who.join('+')}`)})`, marks, marked.join());
          await shows(29, browser, 'the state', state, `Spiked by ${here.name}`);
          await showPane(browser, /^Comments/);
          await shows(30, browser, 'the open threads', threads, `${here.name}: Which force? | ${away.name}: The county force.`);
          await shows(27, browser, "the sign-off's count of marks", warning, marked.length);
        }));
        // One editor checks the marks and brings the story back while a home restarts. That must hold on every screen.
        await showPane(late, /^Review/);
        await sleep(1200);
        await Promise.all([stalled.kill().then(() => stalled.start()), late.button('Check all').click().then(() => late.button('Bring it back').click())]);
        await late.says(/^Saved$/);
        await Promise.all(all.map(async browser => {
          await shows(27, browser, 'the marks after a check', marks, '');
          await shows(29, browser, 'the state after the spike was lifted', async each => /^Spiked/.test(await state(each)), false);
          await shows(27, browser, "the sign-off's count after a check", warning, 0);
        }));
        await Promise.all([...all.map(browser => desk.dismiss(browser)), laptop.stop()]);
      } };
    } },
  };
}

module.exports = { browserReview };
