// A client that speaks docs/integrate/protocol.md by hand, for what `quillhouse laptops` cannot send: annotations, and hostile offers.
const { createRequire } = require('node:module');
const path = require('node:path');
const { within } = require('./util');

const [HELLO, OPEN, OFFER] = [1, 3, 7];
const [REJECTED, CHUNK, LIVE, SAVED, REFUSED, INCOMPATIBLE] = [2, 5, 6, 8, 9, 31];
const MORE = 5;
const PROTOCOL = 3;

const bytes = (...parts) => Buffer.concat(parts.map(part => (typeof part === 'number' ? Buffer.of(part) : part)));
const varint = n => (n > 127 ? bytes((n % 128) | 128, varint(Math.floor(n / 128))) : bytes(n));
const sized = data => bytes(varint(Buffer.byteLength(data)), Buffer.from(data));
const hello = token => bytes(HELLO, PROTOCOL, PROTOCOL, sized(token));
const hex = nonce => nonce.toString(16).padStart(16, '0');
const author = (user, nonce) => bytes(sized(user), Buffer.from(hex(nonce), 'hex'));

/** A batch with one annotation, which is step 0 of its author. */
const annotation = (by, body, privileged) => bytes(1, 1, privileged ? 0xc6 : 0x46, 0, by, 0, sized(body));

/** A batch with the first words of a story's body, from step 0 of their author. */
const firstWords = (by, text) => bytes(1, 1, 1, 0, by, 0, sized(text));

/** Opens `story` on one node. `saved` has the nonces of this user's authors of which the node says that it has saved a step. */
async function subscribe(url, ca, token, story, version = bytes(0)) {
  const WebSocket = createRequire(path.resolve('web/package.json'))('ws');
  const socket = new WebSocket(`${url.replace('https', 'wss')}/sync`, { ca });
  const send = message => socket.readyState === 1 && socket.send(message, () => {});
  const self = { saved: new Set(), send, offer: batch => send(bytes(OFFER, 1, sized(batch))), close: () => socket.terminate() };
  socket.on('error', () => {}).on('close', () => { self.closed = true; }).on('open', () => {
    send(hello(token));
    send(bytes(OPEN, 1, sized(story), version));
  }).on('message', message => {
    if (message[0] === INCOMPATIBLE) throw new Error(`harness: the nodes do not speak protocol ${PROTOCOL}`);
    if (message[0] === CHUNK) send(bytes(MORE, 1));
    if (message[0] === LIVE) self.live = true;
    if ((message[0] === REFUSED && message[2] === 0) || (message[0] === REJECTED && message[1] === 0)) self.refusedForGood = true;
    // No author here has more than 127 steps, so each count is one byte.
    if (message[0] === SAVED) for (let at = 3; at + 9 <= message.length; at += 9) if (message[at + 8] > 0) self.saved.add(message.readUInt32BE(at + 4));
  });
  await within(4000, () => self.live || self.closed);
  return self;
}

/** Offers a batch to any nodes until one has saved it or refused it. Tells whether it was saved. */
async function offerUntilAnswered(desk, random, { token, story, nonce, batch }, patience) {
  return 'saved' === await within(patience, async () => {
    const link = await subscribe(desk.anyNode(random).url, desk.cluster.ca, token, story);
    link.offer(batch);
    await within(3000, () => link.saved.has(nonce) || link.refusedForGood || link.closed);
    link.close();
    return link.saved.has(nonce) ? 'saved' : link.refusedForGood;
  }, 100);
}

module.exports = { annotation, author, bytes, firstWords, hello, hex, offerUntilAnswered, sized, subscribe, varint };
