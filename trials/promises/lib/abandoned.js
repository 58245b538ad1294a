// Scripts behind the balancer give up on a stalled node, and go on to a later text (promise 21).
const https = require('node:https');
const { request } = require('./cluster');
const { record } = require('./record');
const { naming } = require('./scripts');
const { Random, now, range, sleep, within } = require('./util');

const SCRIPTS = 24;
const PATIENCE_MS = 1500;
/** Longer than the balancer waits before it tries another node. */
const STALL_MS = 8000;

function abandoned(desk) {
  const { cluster } = desk;
  const random = new Random('abandoned');

  /** Half of the scripts keep their connection, as long as it answers. */
  function script(user, token, i) {
    const agent = new https.Agent({ keepAlive: i % 2 === 0 });
    let tag;
    return async next => {
      const put = { story: user, section: 'text', how: 'balanced', text: next, sent: now(), attempts: [] };
      record.puts.push(put);
      const headers = naming(tag);
      await within(60_000, async () => {
        const { status, asked, answered, headers: given } = await request(desk.balancerUrl, `/api/stories/${user}/text`, { method: 'PUT', token, ca: cluster.ca, agent, headers, body: next, timeout: PATIENCE_MS, counted: false });
        put.attempts.push({ node: 'the balancer', sent: asked, answered, status: status >= 500 ? 503 : status });
        Object.assign(put, { status, ended: answered });
        if (status === 200) tag = given.etag;
        return status > 0 && status < 500;
      }, 50);
    };
  }

  return {
    'abandoned-puts': { async prepare() {
      this.users = range(SCRIPTS).map(i => `robot${record.rounds.length}-${i}`);
      const tokens = await cluster.tokens(this.users, 'reporter');
      this.scripts = this.users.map((user, i) => script(user, tokens[i], i));
    }, async run() {
      for (const take of range(cluster.nodes.length)) await Promise.all(this.scripts.map(put => put(`The jury is out (${take}).`)));
      const [node] = (desk.harmed = [random.pick(cluster.nodes)]);
      node.pause();
      await Promise.all([sleep(STALL_MS).then(() => node.resume()), ...this.scripts.map(async put => {
        await put('The jury finds him guilty.');
        await put('The jury finds him not guilty.');
      })]);
      const read = patience => Promise.all(this.users.map(async story => {
        const { node: name, asked, answered, status, text } = await desk.anyNode(random).insist(`/api/stories/${story}/text`, {}, patience);
        if (status === 200) record.putReads.push({ story, node: name, asked, answered, text });
      }));
      await within(3000, async () => void (await read(0)), 500);
      return { others: this.users, afterwards: () => read(20_000) };
    } },
  };
}

module.exports = { abandoned };
