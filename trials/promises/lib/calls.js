// Requests that are recorded whole, in record.calls, for the workloads of robots.js, lists.js, access.js, feed-readers.js and health.js.
const { Laptop } = require('./laptops');
const { record } = require('./record');
const { stubbornly } = require('./scripts');
const { Random, each, now } = require('./util');

const AS_JSON = { keep: answer => answer.json };
const STATUS_ONLY = { keep: () => '' };
const json = (method, body, headers) => ({ method, body: JSON.stringify(body), headers: { 'content-type': 'application/json', ...headers }, ...AS_JSON });

function note(about) {
  record.calls.push({ ...about, sent: now() });
  return record.calls.at(-1);
}

/** `keep` says what to keep of a 200. */
function complete(entry, answer, { keep = ({ text }) => text } = {}) {
  const { node, status, asked, answered, headers } = answer;
  return Object.assign(entry, { node, status, asked, answered, etag: headers?.etag, got: status === 200 ? keep(answer) : answer.text.slice(-130) });
}

/** The ways in which these users, listed by role, can ask. Any other user has no token. */
async function callers(desk, usersByRole) {
  const tokens = {};
  await each(Object.entries(usersByRole), async ([role, users]) => {
    for (const [i, token] of (await desk.cluster.tokens(users, role)).entries()) tokens[users[i]] = token;
  });

  /** One try, at any node. */
  async function call(about, random, user, target, options) {
    return complete(note({ ...about, user }), await desk.anyNode(random).http(target, { token: tokens[user], timeout: 5000, ...options }), options);
  }

  /** One try after another, until a node answers. */
  async function persist(about, random, user, target, options) {
    const entry = note({ ...about, user, attempts: [] });
    return complete(entry, await stubbornly(desk, random, target, { token: tokens[user], inTurn: true, ...options }, entry.attempts), options);
  }

  async function laptop(user) {
    const started = new Laptop(user, desk.side, true);
    await started.start({ token: tokens[user], servers: desk.cluster.urls(user.length) });
    return started;
  }

  /** A write that sets a scene, and so must be taken. */
  const prepare = (random, user, story, what, options) => persist({ kind: 'expect', promise: 17, expected: [200], story, what: `a write of its ${what}` }, random, user, `/api/stories/${story}/${what}`, options);
  const create = (random, user, story, body) => prepare(random, user, story, 'text', { method: 'PUT', body });
  const readAtEnd = (about, user, target, options) => desk.atEnd(() => persist({ ...about, isLast: true }, new Random(target), user, target, options));
  return { tokens, call, persist, laptop, prepare, create, readAtEnd };
}

module.exports = { AS_JSON, STATUS_ONLY, callers, json, note };
