// spans.js against the naive tree on arbitrary (hostile) parents and sides, in random arrival orders; then timings.
const { Doc } = require('./spans'), { Tree, rules } = require('./naive'), W = require('../../rivals/crdt/workloads'), assert = require('assert');
const int = n => Math.floor(Math.random() * n), TRIALS = +(process.argv[2] ?? 20000);
for (let t = 0; t < TRIALS; t++) {
  const ref = new Tree(rules.ownFirst, 0), seq = [0, 0, 0, 0], ids = [], ops = [], maker = new Map(), prev = [];
  for (let i = 0; i < 25; i++) {
    if (ids.length && !int(5)) { const [a, s] = ids[int(ids.length)], n = Math.min(1 + int(3), seq[a] - s); for (let k = 0; k < n; k++) ref.apply({ del: `${a}.${s + k}` }); ops.push({ del: [[a, s, n]], needs: [maker.get(`${a}.${s + n - 1}`)] }); continue; }
    const author = int(4), [pa, ps] = seq[author] && !int(4) ? [author, seq[author] - 1] : ids[int(Math.min(ids.length, int(2) ? 4 : 99) + 1) - 1] ?? [-1, 0];
    const op = { author, seq: seq[author], pa, ps, side: pa < 0 || int(2) ? 'R' : 'L', text: '', needs: [maker.get(`${pa}.${ps}`), prev[author]] };
    for (let k = 0, n = 1 + int(3), parent = pa < 0 ? 'root' : `${pa}.${ps}`; k < n; k++) {
      const s = seq[author]++, id = `${author}.${s}`, ch = String.fromCharCode(0x4e00 + ids.length);
      ref.apply({ id, author, seq: s, ch, parent, side: k ? 'R' : op.side, ts: 0 }); parent = id; op.text += ch; ids.push([author, s]); maker.set(id, op);
    }
    ops.push(prev[author] = op);
  }
  for (let k = 0; k < 3; k++) {
    const d = new Doc(9), done = new Set([undefined]);
    for (let q; (q = ops.filter(o => !done.has(o) && o.needs.every(x => done.has(x)))).length;) { const o = q[int(q.length)]; d.apply(o); done.add(o); }
    assert.equal(d.text(), ref.text());
  }
}
console.log(`${TRIALS} hostile trees x 3 arrival orders match the naive tree`);
const time = (name, f) => { const t = performance.now(), x = f(); console.log(name, (performance.now() - t).toFixed(0), 'ms'); return x; };
const play = (d, edits) => { const ops = []; for (const [p, n, s, a] of edits) { if (n) ops.push(d.remove(p, n)); if (s) ops.push(d.insert(p, s, a)); } return ops; };
const applyAll = (d, ops) => { for (const o of ops) d.apply(o); return d.text(); };
const count = d => { let s = 0, f = 0; for (const a of d.spans.values()) for (const x of a) { s++; f += x.frags.length; } return `${s} spans, ${f} fragments`; };
for (const n of ['automerge-paper', 'seph-blog1']) { const { edits, end } = W.trace(n), d = new Doc(1); assert.equal(time(n, () => (play(d, edits), d.text())), end); console.log(count(d)); }
const { base, a, b } = W.reconnect(), A = new Doc(1), B = new Doc(2); B.apply(A.insert(0, base));
const fromA = time('build A', () => play(A, a)), fromB = play(B, b);
assert.equal(time('40,000 keys into A', () => applyAll(A, fromB)), time('A into B', () => applyAll(B, fromA))); console.log(count(A), A.top.vis);
const gap = W.shuffled(1e5, 7).map(w => ({ author: w, seq: 0, pa: -1, ps: 0, side: 'R', text: 'x' }));
time('100,000 siblings', () => applyAll(new Doc(0), gap));
const deep = new Doc(0); time('200,000-deep chain + 100,000 siblings behind it', () => {
  for (let i = 0; i < 2e5; i++) deep.insert(i, 'x', 1 + i % 2);
  for (let i = 0; i < 1e5; i++) deep.apply({ author: 10 + i, seq: 0, pa: 1, ps: 99999 - i, side: 'R', text: 'y' });
});
