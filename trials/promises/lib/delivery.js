// Customers who have bought parts of the wire poll for them, and two deliverers push to them, throughout a run (promise 32).
const { createHmac } = require('node:crypto');
const { once } = require('node:events');
const http = require('node:http');
const { text: bodyOf } = require('node:stream/consumers');
const { Service, command, quillhouse } = require('./processes');
const { fact, record } = require('./record');
const { Random, each, now, range, sleep, within } = require('./util');

const TERMS = { everything: {}, sports: { desk: ['sport'] }, french: { desk: ['sport', 'world'], language: ['fr'] } };
/** Half of the 10 s for which a deliverer waits for one customer's answer. */
const UNDELAYED_MS = 5000;
/** Longer than the 5 s between two tries of a push. */
const QUIET_MS = 7000;

/** As Standard Webhooks says. */
function isSigned({ 'webhook-id': id, 'webhook-timestamp': timestamp, 'webhook-signature': signatures = '' }, body, secret) {
  const key = Buffer.from(secret.replace('whsec_', ''), 'base64');
  return signatures.split(' ').includes(`v1,${createHmac('sha256', key).update(`${id}.${timestamp}.${body}`).digest('base64')}`);
}

/** A customer's receiver. Gives its URL. */
async function receive(take) {
  const server = http.createServer((request, response) => bodyOf(request).then(body => take(request.headers, body, response), () => response.destroy()));
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return `http://127.0.0.1:${server.address().port}/`;
}

/** Takes a push, and adds it to `pushes` as confirm.js wants it. */
const noteIn = pushes => (headers, body, response) => {
  pushes.push({ id: headers['webhook-id'], at: now(), hasWords: JSON.parse(body).pubStatus === 'usable' });
  response.end();
};

class Buyer {
  /** Once it is set, pushes are a restored cluster's, and are noted there. */
  divertedTo;
  /** While it is set, pushes get no answer. */
  isDead = false;
  /** While it is set, pushes get 503. */
  isBusy = false;
  cursor;
  #turnedDown = [];

  constructor(desk, name, token) {
    Object.assign(this, { desk, token, random: new Random(`buyer/${name}`), entry: { name, terms: TERMS[name], listed: [], pushed: [], fetched: [] } });
    record.buyers.push(this.entry);
  }

  async subscribe() {
    this.url = await receive((...push) => (this.divertedTo ? noteIn(this.divertedTo)(...push) : this.#take(...push)));
    const terms = Object.entries(this.entry.terms).flatMap(([field, values]) => [`--${field}`, ...values]);
    const set = ['customer', 'set', this.entry.name, '--dir', this.desk.cluster.dir, '--push', this.url];
    this.secret = JSON.parse(await quillhouse(...set, ...terms)).secret;
    if (terms.length > 0) fact('N84', `customer set drops all the terms of ${this.entry.name} without --all`, (await command(set)).status === 0, false);
  }

  /** One push in fifty is turned down, and so must come again. None is turned down three times, after which it may give way. */
  #take(headers, body, response) {
    if (this.isDead) return;
    if (this.isBusy) return void response.writeHead(503).end();
    const id = headers['webhook-id'];
    if (this.random.chance(0.02) && this.#turnedDown.filter(each => each === id).length < 2) {
      this.#turnedDown.push(id);
      return void response.writeHead(500).end();
    }
    const { version, bodies } = JSON.parse(body);
    this.entry.pushed.push({ id, at: now(), revision: Number(version), text: bodies?.[0]?.value ?? '', isSigned: isSigned(headers, body, this.secret) });
    response.end();
  }

  /** Reads one page, and tells whether that was the end of the feed. */
  async poll() {
    const answer = await this.desk.anyNode(this.random).http(`/api/wire${this.cursor ? `?cursor=${encodeURIComponent(this.cursor)}` : ''}`, { token: this.token });
    if (answer.status !== 200) return false;
    const { items, cursor, more, delayed } = answer.json;
    this.cursor = cursor;
    this.entry.listed.push(...items.map(({ id }) => ({ id, at: answer.answered })));
    return !more && delayed === 0;
  }

  /** Asks for a recent sign-off by its URL, bought or not. */
  async snoop() {
    const { story, id } = this.random.pick(record.signOffs.slice(-60)) ?? {};
    if (!id) return;
    const target = `/api/stories/${story}/sign-offs/${id}/${this.random.pick(['text', 'html', 'ninjs', 'newsml'])}`;
    const { status, asked, answered } = await this.desk.anyNode(this.random).http(target, { token: this.token, timeout: 2000 });
    this.entry.fetched.push({ id, status, asked, at: answered });
  }
}

async function startDelivery(desk) {
  const names = Object.keys(TERMS);
  const tokens = await desk.cluster.tokens(names, 'wire');
  desk.buyers = names.map((name, i) => new Buyer(desk, name, tokens[i]));
  await each(desk.buyers, buyer => buyer.subscribe());
  desk.deliverers = range(2).map(i => new Service(`deliverer${i}`, 32, ['deliver', '--dir', desk.cluster.dir]));
  for (const buyer of desk.buyers) desk.keepDoing(1000, () => Promise.all([buyer.poll(), buyer.snoop()]));
}

/** Call it once all embargoes have ended. Whatever has not come by its end is missing. */
async function finishDelivery({ buyers, deliverers }) {
  const from = now();
  await each(buyers, async buyer => {
    fact(32, `${buyer.entry.name} reaches the end of the feed`, await within(30_000, () => buyer.poll()), true);
    await within(60_000, () => now() > Math.max(from, buyer.entry.pushed.at(-1)?.at ?? 0) + QUIET_MS, 200);
    buyer.entry.completeAt = from;
  });
  await each(deliverers, deliverer => deliverer.kill());
}

function deliveryRounds(desk) {
  const { buyers: [living, dead], cluster, deliverers, editors: [editor] } = desk;
  const random = new Random('delivery');

  async function pushFlash(story, limit, when) {
    await editor.laptop.open(story);
    const flash = await editor.release(story);
    const isPushed = () => living.entry.pushed.some(({ id }) => id === flash?.id);
    fact(32, `${story} is pushed within ${limit / 1000} s ${when}`, await within(limit, isPushed), true);
    await editor.laptop.close(story);
    return flash;
  }

  async function setUrl(...push) {
    let result;
    await within(60_000, async () => (result = await command(['customer', 'set', living.entry.name, '--dir', cluster.dir, ...(push.length > 0 ? push : ['--drop', 'push'])])).status === 0, 500);
    fact('N96', `customer set ${push.join(' ')}`, result.status === 0 || result.stderr, true);
  }

  /** Sends a customer's earlier record again, as a request that was held up would. */
  async function sendStale({ tag, terms }) {
    for (const [status, headers] of [[412, { 'if-match': tag }], [428, {}]]) {
      const answer = await random.pick(cluster.nodes).insist('/api/customers', { method: 'POST', body: JSON.stringify(terms), headers: { 'content-type': 'application/json', ...headers } });
      fact('N97', `an earlier record with ${status === 412 ? 'its old' : 'no'} tag`, answer.status === status ? status : `${answer.status} ${answer.text}`, status);
    }
  }

  return {
    // One customer hangs. Each deliverer then dies in turn, the second together with a node, and the customer must still miss nothing.
    'dead-deliverers': { async run() {
      const name = `pushed${record.rounds.length}`;
      await pushFlash(`${name}-first`, 30_000, 'of the round before');
      dead.isDead = true;
      await sleep(3000);
      await pushFlash(`${name}-beside`, UNDELAYED_MS, 'while another customer hangs');
      const [node] = (desk.harmed = [random.pick(cluster.nodes)]);
      for (const [i, deliverer] of deliverers.entries()) {
        await Promise.all([deliverer.kill(), i === 1 && node.kill()]);
        await Promise.all([pushFlash(`${name}-${i}`, 30_000, 'while one deliverer is dead'), i === 1 && sleep(5000).then(() => node.start())]);
        deliverer.launch();
      }
      dead.isDead = false;
    } },

    // A customer takes nothing, and is owed a kill. It then has no URL for longer than the recent items reach back, and both deliverers and a node restart.
    'url-taken-away': { async run() {
      const story = `pushed${record.rounds.length}`;
      const flash = await pushFlash(story, 30_000, 'of the round before');
      const earlier = (await cluster.nodes[0].insist('/api/customers')).json.find(({ terms }) => terms.name === living.entry.name);
      living.isBusy = true;
      const kill = await editor.signOff(story, 'kill', flash);
      await sleep(2000);
      await setUrl();
      const before = record.signOffs.length;
      await Promise.all([sendStale(earlier), sleep(QUIET_MS)]);
      living.isBusy = false;
      const [node] = (desk.harmed = [random.pick(cluster.nodes)]);
      await each([...deliverers, node], one => one.kill());
      for (const deliverer of deliverers) deliverer.launch();
      await node.start();
      await within(30_000, () => record.signOffs.length > before + 100, 200);
      const isPushed = () => living.entry.pushed.some(({ id }) => id === kill?.id);
      fact('N96', `the kill of ${story} is pushed to a URL that was taken away`, isPushed(), false);
      await setUrl('--push', living.url);
      fact('N96', `the kill of ${story} is pushed within 30 s of the URL's return`, await within(30_000, isPushed), true);
    } },

    // Each sleeps until the other has taken over, and wakes with whatever it was about to push.
    'paused-deliverers': { async run() {
      for (const deliverer of deliverers) {
        deliverer.signal('SIGSTOP');
        await sleep(6500);
        deliverer.signal('SIGCONT');
        await sleep(500);
      }
    } },
  };
}

module.exports = { deliveryRounds, finishDelivery, noteIn, receive, startDelivery };
