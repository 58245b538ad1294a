// A round in which people sign in at a provider while nodes fail, and their tokens expire as they type (promises 16 and 23).
const { keys } = require('./atoms');
const { Browser } = require('./browser');
const { annotation, author, subscribe } = require('./handmade');
const { Laptop, startLaptops } = require('./laptops');
const { fact, record } = require('./record');
const { Provider, ROLES, expiryOf } = require('./provider');
const { Typist } = require('./typists');
const { Random, now, range, sleep, within } = require('./util');

const VALID_FOR_S = 12;
/** Each needs the next higher role, and changes nothing. */
const LADDER = [['/api/wire?cursor=recent'], ['/api/stories/hot/sign-offs'], ['/api/stories/ladder/text', { method: 'PUT', body: '' }],
  ['/api/stories/hot/sign-offs', { method: 'POST', headers: { 'content-type': 'application/json' }, body: '{}' }], ['/api/revocations']];

function signIns(desk) {
  const { cluster } = desk;
  const random = new Random('sign-in');
  const anyNode = () => desk.anyNode(random);

  /** One user with any groups, or a thief. The role is told by what the token may do. */
  async function trySomebody(provider, user) {
    const groups = [...Object.keys(ROLES), 'choir'].filter(() => random.chance(0.3));
    const [thief, rank] = [random.chance(0.25), Object.keys(ROLES).findLastIndex(group => groups.includes(group))];
    const answer = await provider.signIn(anyNode(), anyNode(), user, random.shuffle(groups), { thief });
    if ([0, 503].includes(answer.status)) return;
    fact(23, `${thief ? 'a stolen code' : 'a sign-in'} of ${user}, in the groups "${groups}", on ${answer.node}`, answer.status, thief || rank < 0 ? 403 : 200);
    if (answer.status !== 200) return;
    const { token } = answer.json;
    await Promise.all(LADDER.map(async ([target, options], needed) => {
      const { status, node, answered } = await anyNode().http(target, { ...options, token, timeout: 3000 });
      if (![0, 503].includes(status) && answered < expiryOf(token)) fact(23, `${node} lets ${user}, in "${groups}", do what needs ${Object.values(ROLES)[needed]}`, ![401, 403].includes(status), needed <= rank);
    }));
    if (expiryOf(token) > now() + VALID_FOR_S * 1000) return; // It was issued after the round had gone on to long tokens.
    await sleep(expiryOf(token) + 50 - now());
    const { status, node } = await anyNode().http(LADDER[0][0], { token });
    if (status !== 0) fact(16, `the token of ${user} on ${node}, just after it expired`, status, 401);
  }

  async function tokenFor(provider, user) {
    let answer;
    if (!(await within(30_000, async () => (answer = await provider.signIn(anyNode(), anyNode(), user, ['newsroom'])).status === 200, 100))) throw new Error(`${user} could not sign in`);
    return answer.json.token;
  }

  async function logIn(page, user) {
    await page.locator('[name=user]').fill(user);
    await page.locator('[name=user]').press('Enter', { noWaitAfter: true });
  }

  return {
    'sign-ins': { async prepare() {
      const name = (this.name = `signer${record.rounds.length}-`);
      const provider = (this.provider = await Provider.of(desk));
      const story = (this.story = `${name}story`);
      provider.configure(VALID_FOR_S);
      this.homes = random.shuffle(await cluster.homesOf(story));
      const [[colleague], browser] = await Promise.all([startLaptops(`${name}colleague`, 1, desk.desks), Browser.start(desk, `${name}browser`, desk.balancerUrl)]);
      const staying = new Typist(colleague, { tally: true });
      await Promise.all([provider.bringTo(browser.place), staying.turnTo(story).then(() => colleague.type(story, keys(40))).then(() => colleague.saved(story))]);
      await browser.page.goto(`${browser.url}/stories/${story}`);
      await browser.button('Sign in with Agency ID').click();
      browser.page.on('response', async response => { if (response.url().endsWith('/sign-in/finish')) this.signedInAt = now(); });
      await logIn(browser.page, browser.name);
      await browser.settle(story);
      // A laptop on each home, with no other node to go to.
      const leaving = await Promise.all(this.homes.map(async (node, i) => {
        const laptop = new Laptop(`${name}laptop${i}`, desk.desks[i]);
        await laptop.start({ token: await tokenFor(provider, laptop.name), servers: [node.url], only: true });
        laptop.mayExpire = true;
        const typist = new Typist(laptop, { tally: true });
        await typist.turnTo(story);
        return typist;
      }));
      Object.assign(this, { browser, staying, leaving });
    }, async run() {
      const { name, provider, story, browser, staying, leaving, homes: [frozen, killed] } = this;
      const expiries = [{ laptop: browser.name, expired: this.signedInAt + VALID_FOR_S * 1000 }, ...leaving.map(({ laptop }) => ({ laptop: laptop.name, expired: expiryOf(laptop.options.token) }))];
      const [first, last] = [Math.min, Math.max].map(pick => pick(...expiries.map(entry => entry.expired)));
      const typists = [staying, ...leaving];
      const goesOn = () => now() < last + 5000;
      for (const typist of typists) typist.start();
      desk.harmed = [frozen, killed];
      const tries = [];
      // Laptops soon leave a silent node. These callers stay, and offer a comment a second after their token has expired.
      const { name: user, options: { token } } = leaving[0].laptop;
      const links = await Promise.all(range(8).map(i => subscribe(frozen.url, cluster.ca, token, `${name}late${i}`)));
      const comment = JSON.stringify({ comment: 'start', at: Date.now(), text: 'Too late.' });
      await Promise.all([
        browser.work(goesOn, 250),
        within(last + 5000 - now(), () => void tries.push(trySomebody(provider, `${name}user${tries.length}`)), 200),
        within(last + 5000 - now(), async () => void (await Promise.all(leaving.map(({ laptop }) => laptop.view(story)))), 400),
        sleep(random.int(0, 2000)).then(() => killed.kill()).then(() => killed.start()),
        sleep(expiryOf(token) + 1000 - now()).then(() => links.forEach((link, i) => link.offer(annotation(author(user, i + 1), comment, false)))),
        // One home sleeps through the expiry, and wakes with later keys waiting on its connections.
        sleep(first - 300 - now()).then(async () => { frozen.pause(); await sleep(last + 2000 - now()); frozen.resume(); }),
      ]);
      fact(23, `what the page of ${browser.name} says after its token expired`, /^Signed out/.test((await browser.view()).says), true);

      provider.configure(3600);
      for (const entry of expiries) record.expiries.push({ ...entry, story, renewed: now() });
      await browser.button('Sign in again').click();
      const [popup] = await Promise.all([browser.page.waitForEvent('popup'), browser.button('Sign in with Agency ID').click()]);
      await popup.locator('[name=user]').waitFor();
      await killed.kill(); // Between the beginning of a sign-in and its end.
      await Promise.all([killed.start(), logIn(popup, browser.name), ...leaving.map(async ({ laptop }) => laptop.do('renew', { token: await tokenFor(provider, laptop.name) }))]);
      fact(23, `${browser.name} is signed in again within 20 s`, await browser.says(/^(?!Signed out)/, 20_000), true);
      for (const typist of typists) typist.stop();
      return { tagged: [story], async afterwards() {
        for (const [i, link] of links.entries()) {
          link.close();
          fact(16, `${name}late${i}, whose only edit went to the paused ${frozen.name} after its token had expired`, (await killed.insist(`/api/stories/${name}late${i}/text`)).status, 404);
        }
        // The last tokens must have been tried before another round sets a clock back.
        await Promise.all([...tries, desk.dismiss(browser), ...typists.map(({ laptop }) => laptop.stop())]);
      } };
    } },
  };
}

module.exports = { signIns };
