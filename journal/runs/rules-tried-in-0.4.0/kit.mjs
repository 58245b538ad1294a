// Real nodes on loopback, for the scenes beside this file. Run each from this folder: node SCENE.mjs
import { spawn } from 'node:child_process';
import { createHash } from 'node:crypto';
import fs from 'node:fs'; import http from 'node:http'; import readline from 'node:readline';
export const Q = process.env.Q ?? '../../../quillhouse';
export const PORT = Number(process.env.PORT ?? 7400);
export const root = fs.mkdtempSync((process.env.TMPDIR ?? '/tmp') + '/scene-');
const env = { ...process.env, QUILLHOUSE_JAVA_OPTS: '-XX:TieredStopAtLevel=1' };
const kids = new Set(); const t0 = Date.now(); let bad = 0;
export const sleep = ms => new Promise(r => setTimeout(r, ms));
export const sha = s => createHash('sha256').update(s).digest('hex');
export const log = (...a) => console.log(((Date.now() - t0) / 1000).toFixed(0).padStart(4), ...a.map(x => typeof x === 'string' ? x : JSON.stringify(x)));
export function check(what, ok, got = '') { if (!ok) bad++; if (!ok || !process.env.QUIET) log(ok ? 'ok  ' : 'FAIL', what, ok ? '' : (typeof got === 'string' ? got : JSON.stringify(got))?.slice(0, 900)); return ok; }
export const is = (what, got, ...want) => check(what, want.some(w => JSON.stringify(w) === JSON.stringify(got)), `got ${JSON.stringify(got)}, wanted ${JSON.stringify(want)}`);
export async function until(f, ms = 30000, every = 250) { for (const end = Date.now() + ms; ; await sleep(every)) { const r = await f(); if (r || Date.now() > end) return r; } }
export function bg(args, name, o = {}) {
  const fd = fs.openSync(`${root}/${name}.log`, 'a');
  const c = spawn('setpriv', ['--pdeathsig', 'KILL', o.q ?? Q, ...args], { env: { ...env, ...o.env }, stdio: [o.pipe ? 'pipe' : 'ignore', o.pipe ? 'pipe' : fd, o.err ?? fd] });
  kids.add(c); c.ended = new Promise(r => c.once('close', s => { kids.delete(c); r(s); }));
  c.end = (sig = 'SIGKILL') => { c.kill(sig); return c.ended; }; c.log = () => fs.readFileSync(`${root}/${name}.log`, 'utf8'); return c;
}
export async function q(args, o = {}) {
  const c = bg(args, 'cmd', { ...o, pipe: true, err: 'pipe' }); let out = '', err = '';
  c.stdout.on('data', d => out += d); c.stderr.on('data', d => err += d); c.stdin.on('error', () => {}); c.stdin.end(o.input ?? '');
  const t = setTimeout(() => c.kill('SIGKILL'), o.limit ?? 180000); const status = await c.ended; clearTimeout(t);
  if (o.show) log(`$ quillhouse ${args.join(' ').replaceAll(root, '.')} -> ${status}\n${(out + err).replaceAll(root, '.').replace(/^/gm, '       | ')}`);
  if (status !== 0 && !o.show && !o.may) throw new Error(`${args.join(' ')}: ${status} ${err}`);
  return { status, out, err, all: out + err };
}
export async function req(url, token, method = 'GET', body, headers = {}, ms = 20000) {
  try {
    const r = await fetch(url, { method, body: body === undefined || typeof body === 'string' ? body : JSON.stringify(body), headers: { ...(token && { authorization: `Bearer ${token}` }), ...headers }, signal: AbortSignal.timeout(ms) });
    const text = await r.text(); let json; try { json = JSON.parse(text); } catch {}
    return { status: r.status, text, json, tag: r.headers.get('etag'), headers: r.headers };
  } catch (e) { return { status: 0, text: String(e) }; }
}
export class Cluster {
  static async init(name, port = PORT, n = 3, extra = [], o = {}) {
    const c = Object.assign(new Cluster(), { name, dir: `${root}/${name}`, procs: [], tokens: {}, q: o.q });
    await q(['init', '--dir', c.dir, ...Array.from({ length: n }, (_, i) => ['--node', `n${i},${'abc'[i % 3]},127.0.0.1:${port + 10 * i}`]).flat(), ...extra], o);
    c.nodes = JSON.parse(fs.readFileSync(`${c.dir}/cluster.json`)).nodes; c.all = c.nodes.map((_, i) => i); return c;
  }
  run(args, o) { return q([...args, '--dir', this.dir], { q: this.q, ...o }); }
  launch(i, o) { return this.procs[i] = bg(['node', this.nodes[i].config], `${this.name}-n${i}`, { q: this.q, ...o }); }
  async start(is = this.all, wait = true) { is.forEach(i => this.launch(i)); if (wait) for (const i of is) if (!await until(async () => (await req(this.nodes[i].url + '/ready')).status === 200, 120000)) throw new Error(`n${i} not ready`); }
  async whole() { const a = await this.user('root', 'admin'); return until(async () => { const r = await a.once('GET', '/api/cluster'); return r.status === 200 && r.json.shortShards.length === 0 && r.json.nodes.every(n => n.ready && n.fitFor >= n.homeOf); }, 120000, 500); }
  kill(is = this.all, sig) { return Promise.all(is.map(i => this.procs[i].end(sig))); }
  signal(is, sig) { is.forEach(i => this.procs[i].kill(sig)); }
  wipe(is) { is.forEach(i => fs.rmSync(this.nodes[i].data, { recursive: true, force: true })); }
  async users(role, names, groups = []) {
    const need = names.filter(n => !this.tokens[n + role]);
    if (need.length) (await this.run(['token', ...need.flatMap(n => ['--user', n]), '--role', role, ...groups.flatMap(g => ['--group', g])])).out.trim().split('\n').forEach((t, i) => this.tokens[need[i] + role] = t);
    return names.map(n => new User(this, n, this.tokens[n + role]));
  }
  async user(name, role = 'editor') { return (await this.users(role, [name]))[0]; }
}
export class User {
  node = 0; #n = 0;
  constructor(c, name, token) { Object.assign(this, { c, name, token }); }
  at(node) { return Object.assign(new User(this.c, this.name, this.token), { node }); }
  once(method, path, body, headers, ms) { return req(this.c.nodes[this.node].url + (path.startsWith('/') ? path : '/api/stories/' + path), this.token, method, body, headers, ms); }
  async send(method, path, body, headers, ms = 40000) { let r; await until(async () => ![0, 503].includes((r = await this.once(method, path, body, headers)).status), ms); return r; }
  get(path, ms) { return this.send('GET', path, undefined, undefined, ms); }
  async must(method, path, body, headers) { const r = await this.send(method, path, body, headers); if (r.status >= 300 || !r.status) throw new Error(`${this.name} ${method} ${path}: ${r.status} ${r.text}`); return r; }
  async set(method, path, body) { const { tag } = await this.get(path.replace(/\?.*/, '')); return this.must(method, path, body, tag ? { 'if-match': tag } : {}); }
  async trySign(story, kind, follows) {
    const body = { kind, signedAt: new Date().toISOString(), follows: follows?.id ?? follows, reason: `${kind} of ${story} ${Math.random().toString(36).slice(2, 6)}` };
    if (!['hold', 'kill'].includes(kind)) { const p = (await this.must('GET', `${story}/proof`)).json; body.words = { version: p.version, from: 0, to: [...p.text].length, sha256: sha(p.text) }; }
    return this.send('POST', `${story}/sign-offs`, body);
  }
  async sign(story, kind, follows) { const r = await this.trySign(story, kind, follows); if (r.status !== 200) throw new Error(`sign ${kind} ${story}: ${r.status} ${r.text}`); return r.json; }
  async file(story, text, fields) { await this.set('PUT', `${story}/text`, text); if (fields) await this.set('PATCH', `${story}/fields`, fields); }
  async feed(cursor) { const items = []; let delayed = 0; for (;;) { const r = await this.get('/api/wire' + (cursor ? '?cursor=' + encodeURIComponent(cursor) : '')); if (r.status !== 200) return { status: r.status, text: r.text, items }; items.push(...r.json.items); cursor = r.json.cursor; delayed += r.json.delayed; if (!r.json.more) return { items, cursor, delayed, brief: items.map(i => `${i.story}:${i.kind}@${i.revision}`) }; } }
}
export class Laptops {
  events = []; #id = 0; #wait = new Map();
  constructor(name = 'laptops', o) {
    this.dir = `${root}/${name}`; this.p = bg(['laptops', '--dir', this.dir], name, { ...o, pipe: true }); this.p.stdin.on('error', () => {});
    readline.createInterface({ input: this.p.stdout }).on('line', l => { const m = JSON.parse(l); if (m.event) this.events.push(m); else this.#wait.get(m.id)?.(m); });
  }
  do(laptop, verb, f = {}, ms = 20000) { const id = ++this.#id; this.p.stdin.write(JSON.stringify({ id, laptop, do: verb, ...f }) + '\n'); return Promise.race([new Promise(r => this.#wait.set(id, r)), sleep(ms).then(() => ({ waits: true }))]); }
  start(laptop, u, f) { return this.do(laptop, 'start', { token: u.token, servers: u.c.nodes.map(n => n.url), ...f }); }
  saved(laptop, story, ms) { return until(async () => (await this.do(laptop, 'digest', { story })).unsaved === 0, ms); }
  async text(laptop, story) { return (await this.do(laptop, 'text', { story }, 3000)).text; }
}
export async function receiver() {
  const got = []; const r = { got, refuse: false };
  const s = http.createServer((q, a) => { let b = ''; q.on('data', d => b += d).on('end', () => { if (r.refuse) return a.writeHead(500).end(); const j = JSON.parse(b); got.push({ id: q.headers['webhook-id'], uri: j.uri, version: +j.version, status: j.pubStatus, text: j.bodies?.[0]?.value, body: j }); a.end(); }); });
  await new Promise(ok => s.listen(0, '127.0.0.1', ok)); r.url = `http://127.0.0.1:${s.address().port}/`; return r;
}
export async function scene(f) {
  try { await f(); } catch (e) { bad++; log('THROWN', e.stack); }
  await Promise.all([...kids].map(c => c.end())); log(bad ? `${bad} FAILED; logs in ${root}` : 'all held');
  if (!bad) fs.rmSync(root, { recursive: true, force: true }); process.exit(bad ? 1 : 0);
}
