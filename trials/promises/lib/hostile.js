// Rounds in which strangers and reporters attack one node and the balancer, while everybody else works (promise 17).
const https = require('node:https');
const { request } = require('./cluster');
const { startLaptops } = require('./laptops');
const { start } = require('./processes');
const { fact, record } = require('./record');
const { Random, now, range, sleep, within } = require('./util');

const ATTACKS = ['headers', 'idlers', 'smuggling', 'unfinished', 'hangUps', 'noise'];
const ATTACK_MS = 20_000;
const WORDS = 'Guilty.';

function hostile(desk) {
  const { cluster } = desk;
  const random = new Random('hostile');

  /** Each must get a problem document with a status of 400 to 499. */
  const badRequests = story => [
    ['a PUT that is not UTF-8', `/api/stories/${story}/text`, { method: 'PUT', body: Buffer.of(0xff, 0xfe, 0x41) }],
    ['a PUT of an encoded surrogate', `/api/stories/${story}/text`, { method: 'PUT', body: Buffer.of(0xed, 0xa0, 0x80) }],
    ['an empty PUT', `/api/stories/${story}/text`, { method: 'PUT', body: '' }],
    ['a story id with a path', '/api/stories/..%2F..%2Fx/text', {}],
    ['a story id of 129 letters', `/api/stories/${'a'.repeat(129)}/text`, {}],
    ['a sign-off that is not JSON', `/api/stories/${story}/sign-offs`, { method: 'POST', headers: { 'content-type': 'application/json' }, body: '{"kind":' }],
    ['a sign-off nested 20,000 deep', `/api/stories/${story}/sign-offs`, { method: 'POST', headers: { 'content-type': 'application/json' }, body: '['.repeat(20_000) }],
    ['a made-up cursor', '/api/wire?cursor=%FF%00zz', {}],
    ['a negative limit', '/api/stories?limit=-1', {}],
  ];

  /** With `homeDown`, another home dies for most of the attack, so that the attacked one is needed for every save. */
  const siege = ({ homeDown }) => ({ async prepare() {
    this.name = `siege${record.rounds.length}-`;
    this.users = ATTACKS.map(attack => this.name + attack);
    [this.tokens, [this.clumsy], this.place] = await Promise.all([cluster.tokens(this.users, 'reporter'), cluster.tokens([`${this.name}clumsy`]), desk.network.place()]);
    this.node = random.pick(await cluster.homesOf('hot'));
    [this.honest] = await startLaptops(`${this.name}honest`, 1, [desk.desks[0]], { side: true, optionsOf: () => ({ servers: [this.node.url], only: true }) });
  }, async run() {
    const { name, node, honest } = this;
    desk.harmed = [node];
    const down = homeDown ? [random.pick((await cluster.homesOf('hot')).filter(home => home !== node))] : [];
    const [target, loot] = [`${name}target`, `${name}loot`];
    await node.insist(`/api/stories/${target}/text`, { method: 'PUT', body: WORDS });
    const { text: page } = await node.insist('/');
    const [styleSheet, script] = [/\/assets\/[\w.-]+\.css/, /\/assets\/[\w.-]+\.js/].map(pattern => pattern.exec(page)[0]);
    const [from, endsBefore] = [now(), cluster.unaskedEnds];
    const attackers = ATTACKS.map((attack, i) => {
      const child = start([...this.place.prefix, process.execPath, `${__dirname}/attacker.js`], { log: 'attackers', stdin: 'pipe' });
      const lootLength = `GET /api/stories HTTP/1.1\r\nauthorization: Bearer ${cluster.admin}\r\n`.length + 20;
      child.stdin.end(JSON.stringify({ attack, url: node.url, balancerUrl: desk.balancerUrl, caFile: cluster.caFile, token: this.tokens[i], user: this.users[i], styleSheet, script, target, loot, lootLength }));
      return child;
    });
    const agent = new https.Agent({ keepAlive: true });
    const meanwhile = (pause, work) => within(ATTACK_MS, async () => void (await work()), pause);
    await Promise.all([
      ...down.map(home => sleep(3000).then(() => home.kill()).then(() => sleep(12_000)).then(() => home.start())),
      ...range(2).map(() => meanwhile(100, () => request(desk.balancerUrl, '/api/stories', { token: cluster.admin, ca: cluster.ca, agent, timeout: 2000, counted: false }))),
      meanwhile(1000, async () => fact(17, `the editor's script from ${node.name}, under attack`, (await node.http(script, { token: undefined, timeout: 10_000 })).status, 200)),
      meanwhile(300, async () => {
        const [what, path, options] = random.pick(badRequests(target));
        const { status, headers } = await node.http(path, { ...options, token: this.clumsy });
        if (![0, 503].includes(status)) fact(17, `${what} gets a clear error`, (status >= 400 && status < 500 && /problem\+json/.test(headers['content-type'])) || status, true);
      }),
    ]);
    const failed = attackers.findIndex(child => child.exitCode !== null);
    if (failed >= 0) throw new Error(`the attack ${ATTACKS[failed]} ended: ${attackers[failed].lastWords()}`);
    for (const child of attackers) child.kill('SIGKILL');
    const free = desk.typists.map(({ laptop }) => laptop).filter(laptop => !desk.tiedTo(down).includes(laptop));
    record.attacks.push({ label: name, from, to: now(), laptops: free.map(laptop => laptop.identity) });
    await sleep(1000);
    return { others: [target], async afterwards() {
      fact(17, 'nodes that ended under attack', cluster.unaskedEnds - endsBefore, 0);
      fact(17, `the text of ${target}, after bad requests and smuggling`, (await node.insist(`/api/stories/${target}/text`)).text, WORDS);
      fact(16, "a reporter has an admin's token in her story", (await node.insist(`/api/stories/${loot}/text`)).text.includes(cluster.admin.slice(0, -4)), false);
      fact(17, `a PUT of 50 KB to ${node.name} after the attack`, (await node.insist(`/api/stories/${name}put/text`, { method: 'PUT', body: 'word '.repeat(10_000) })).status, 200);
      const pasting = honest.open(honest.name).then(() => honest.type(honest.name, 'é'.repeat(100_000))).then(() => honest.saved(honest.name, 20_000));
      fact(17, `a paste through ${node.name} after the attack is saved within 20 s`, await Promise.race([pasting, sleep(20_000).then(() => false)]), true);
      honest.try('stop');
      honest.host.laptops.delete(honest.name);
    } };
  } });

  return { 'hostile-callers': siege({ homeDown: false }), 'hostile-in-an-outage': siege({ homeDown: true }) };
}

module.exports = { hostile };
