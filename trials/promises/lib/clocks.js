// Rounds in which nodes' clocks differ or jump, under the usual load of sign-offs, embargoes, PUTs, searches and revocations.
const { customer } = require('./customers');
const { Provider } = require('./provider');
const { isAnswer } = require('./judging');
const { fact, record } = require('./record');
const { Random, range, sleep, within } = require('./util');

const HOUR_MS = 3_600_000;

function clocks(desk) {
  const { cluster } = desk;
  const random = new Random('clocks');
  const setRight = () => cluster.nodes.forEach(node => node.shim.setClock(0));
  const restart = node => node.kill().then(() => node.start());

  /** Shows that the fault is real. */
  async function confirm(node, aheadMs) {
    const { json, asked, answered } = await node.insist('/api/clock');
    const time = json.epochMillis - performance.timeOrigin - aheadMs;
    if (!(time > asked - 50 && time < answered + 50)) throw new Error(`harness: the clock of ${node.name} is not ${aheadMs} ms ahead: ${json.epochMillis}`);
  }

  /** A token from just before a revocation must be void, and one from just after it good, whichever clocks they are by. */
  async function revokeAtOnce(provider, user) {
    const anyNode = () => random.pick(cluster.nodes);
    const signIn = async () => { const answer = await provider.signIn(anyNode(), anyNode(), user, ['staff']); return answer.status === 200 && answer.json.token; };
    // Tokens tell only the second of their issue, so this aims at the turn of one.
    await sleep(1000 - ((Date.now() + random.int(0, 250)) % 1000));
    const earlier = await signIn();
    const order = await anyNode().http('/api/revocations', { method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify({ user }) });
    if (!earlier || order.status !== 200) return;
    const later = await signIn();
    for (const node of cluster.nodes.filter(each => !order.json.unconfirmed.includes(each.name))) {
      for (const [token, when, expected] of [[earlier, 'before', 401], [later, 'after', 200]]) {
        const answer = token && await node.http('/api/stories/hot/homes', { token, timeout: 2000 });
        if (answer && isAnswer(answer)) fact(22, `on ${node.name}, a token that ${user} got just ${when} the revocation`, answer.status, expected);
      }
    }
  }

  return {
    // As far apart as the promises allow.
    'clocks-differ': { async prepare() {
      (this.provider = await Provider.of(desk)).configure(3600);
    }, async run() {
      const nodes = random.shuffle(cluster.nodes);
      nodes.forEach((node, i) => node.shim.setClock(i % 2 === 0 ? 124 : -124));
      desk.harmed = nodes.slice(0, 2);
      let count = 0;
      await Promise.all([sleep(5000).then(() => restart(nodes[0])),
        ...range(4).map(() => within(9000, () => revokeAtOnce(this.provider, `hasty${record.rounds.length}-${count++}`)))]);
      setRight();
    } },

    // Every clock keeps jumping by seconds, both ways, which is as long as the embargoes are.
    'clocks-jump': { async run() {
      const [node] = (desk.harmed = [random.pick(await cluster.homesOf('hot'))]);
      await Promise.all([sleep(5000).then(() => restart(node)), within(13_000, () => random.pick(cluster.nodes).shim.setClock(random.int(-3000, 3000)), 200)]);
      setRight();
    } },

    // One home is two hours fast, restarts, and is then two hours slow. Revocations need true clocks, so only its laptops, the
    // readers of text and one customer use it. That customer must miss nothing, then or later, and get nothing early.
    'clock-hours-off': { async prepare() {
      this.name = `traveller${record.rounds.length}`;
      [[this.customer], [this.hourly]] = await Promise.all([cluster.tokens([this.name], 'wire'), cluster.tokens([`${this.name}-hourly`], 'editor', '1h')]);
    }, async run() {
      const node = random.pick(await cluster.homesOf('hot'));
      let isOff = true;
      const follow = customer(record, this.name, this.customer, () => (isOff && random.chance(0.5) ? node : desk.anyNode(random)));
      desk.shunned = [node];
      await sleep(2000);
      const reading = setInterval(() => desk.read(node, random.pick(desk.pool)), 100);
      const following = within(Infinity, async () => { await follow(); return !isOff; }, 200);
      node.shim.setClock(2 * HOUR_MS);
      await confirm(node, 2 * HOUR_MS);
      const answer = await node.http('/api/stories/hot/homes', { token: this.hourly });
      if (isAnswer(answer)) fact(16, `on ${node.name}, a token that has expired by its clock`, answer.status, 401);
      await sleep(4000);
      await restart(node);
      await sleep(2000);
      node.shim.setClock(-2 * HOUR_MS);
      await confirm(node, -2 * HOUR_MS);
      await sleep(5000);
      setRight();
      isOff = false;
      clearInterval(reading);
      desk.shunned = [];
      desk.customers.push(follow);
      return { afterwards: () => following };
    } },
  };
}

module.exports = { clocks };
