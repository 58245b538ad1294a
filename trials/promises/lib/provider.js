// An OpenID Connect provider that takes any name and groups. It ignores PKCE, so only the nodes can stop a stolen code.
// Nodes take plain HTTP only from their own machine, so a small HAProxy brings it to the loopback of each namespace.
const crypto = require('node:crypto');
const fs = require('node:fs');
const http = require('node:http');
const path = require('node:path');
const { HARNESS } = require('./net');
const { scratch, start } = require('./processes');
const { sleep } = require('./util');

const PORT = 7900;
const ISSUER = `http://127.0.0.1:${PORT}`;
/** From the lowest role to the highest. */
const ROLES = { customers: 'wire', staff: 'reader', newsroom: 'reporter', subeditors: 'editor', it: 'admin' };
const encoded = value => Buffer.from(JSON.stringify(value)).toString('base64url');

class Provider {
  #keys = crypto.generateKeyPairSync('rsa', { modulusLength: 2048 });
  #codes = new Map();

  static async of(desk) {
    if (desk.provider) return desk.provider;
    const provider = (desk.provider = Object.assign(new Provider(), { cluster: desk.cluster }));
    http.createServer(async (request, response) => provider.#serve(new URL(request.url, ISSUER), new URLSearchParams((await request.toArray()).join('')), response)).listen(PORT, HARNESS);
    fs.writeFileSync(scratch('provider.cfg'), `global\n nbthread 1\n maxconn 200\nlisten provider\n bind 127.0.0.1:${PORT}\n timeout connect 5s\n timeout client 30s\n timeout server 30s\n server harness ${HARNESS}:${PORT}\n`);
    await Promise.all(desk.cluster.nodes.map(node => provider.bringTo(node.place)));
    return provider;
  }

  bringTo(place) {
    start([...place.prefix, 'haproxy', '-db', '-f', scratch('provider.cfg')], { log: 'provider' });
    return sleep(500);
  }

  /** Tells every node of the provider, and how long its tokens last. */
  configure(validForSeconds) {
    const settings = { name: 'Agency ID', issuer: ISSUER, clientId: 'quillhouse', clientSecret: 'secret', scope: 'groups', userClaim: 'sub', groupsClaim: 'groups', roles: ROLES, validForSeconds };
    for (const node of this.cluster.nodes) fs.writeFileSync(path.join(path.dirname(node.config), 'sign-in.json'), JSON.stringify(settings));
  }

  /** The code that somebody gets by logging in at the address that a node gave. */
  logIn(url, user, groups) {
    const code = crypto.randomUUID();
    this.#codes.set(code, { sub: user, groups, nonce: new URL(url).searchParams.get('nonce') });
    return code;
  }

  #serve(url, form, response) {
    const json = (body, status = 200) => response.writeHead(status, { 'content-type': 'application/json' }).end(JSON.stringify(body));
    if (url.pathname === '/keys') return json({ keys: [{ ...this.#keys.publicKey.export({ format: 'jwk' }), kid: 'only', use: 'sig' }] });
    if (url.pathname === '/login' && !form.has('user')) return response.writeHead(200, { 'content-type': 'text/html' }).end('<form method="post"><input name="user"></form>');
    if (url.pathname === '/login') {
      const back = new URLSearchParams({ state: url.searchParams.get('state'), code: this.logIn(url, form.get('user'), ['newsroom']) });
      return response.writeHead(303, { location: `${url.searchParams.get('redirect_uri')}?${back}` }).end();
    }
    if (url.pathname !== '/token') {
      return json({ issuer: ISSUER, authorization_endpoint: `${ISSUER}/login`, token_endpoint: `${ISSUER}/token`, jwks_uri: `${ISSUER}/keys`,
        response_types_supported: ['code'], subject_types_supported: ['public'], id_token_signing_alg_values_supported: ['RS256'] });
    }
    const claims = this.#codes.get(form.get('code'));
    if (!this.#codes.delete(form.get('code'))) return json({ error: 'invalid_grant' }, 400);
    const iat = Math.floor(Date.now() / 1000);
    const signed = `${encoded({ alg: 'RS256', kid: 'only' })}.${encoded({ ...claims, iss: ISSUER, aud: 'quillhouse', iat, exp: iat + 300 })}`;
    return json({ access_token: 'unused', token_type: 'Bearer', id_token: `${signed}.${crypto.sign('sha256', Buffer.from(signed), this.#keys.privateKey).toString('base64url')}` });
  }

  /** Begins on one node and ends on another. A `thief` has the code, and the verifier of a sign-in of his own. Gives the last answer. */
  async signIn(first, second, user, groups, { thief = false } = {}) {
    const post = (node, step, fields) => node.http(`/sign-in/${step}`, { method: 'POST', token: undefined, timeout: 3000, body: JSON.stringify({ redirectUri: 'https://desk.example/sign-in', ...fields }) });
    const begun = await post(first, 'begin');
    const own = thief ? await post(second, 'begin') : begun;
    if (begun.status !== 200 || own.status !== 200) return { status: 0 };
    return post(second, 'finish', { code: this.logIn(begun.json.url, user, groups), verifier: own.json.verifier });
  }
}

/** When a token expires, on the record's clock. */
const expiryOf = token => JSON.parse(Buffer.from(token.split('.')[1], 'base64url')).exp * 1000 - performance.timeOrigin;

module.exports = { Provider, ROLES, expiryOf };
