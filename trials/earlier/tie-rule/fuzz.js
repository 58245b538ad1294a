// node fuzz.js TRIALS ALGO...   Black box: sees only visible text. Prints % of sessions that break the promise.
// Promise P: if c was typed directly after its author's own a, whoever typed a char now between them had c already.
const { rules, Tree } = require('./naive');
const rng = s => () => { s = (Math.imul(s, 1664525) + 1013904223) >>> 0; return (Math.imul(s ^ s >>> 15, 0x2c1b3c6d) >>> 0) / 2 ** 32; };
function factory(name) {
  if (rules[name]) return () => a => new Tree(rules[name], a);
  if (name === 'spans') return () => a => new (require('./spans').Doc)(a);
  const L = require('../../rivals/crdt/adapters')[name](), blank = L.save(L.create(999));
  return () => a => { const d = L.load(blank, a); return { insert: (i, c) => L.edit(d, i, 0, c), remove: i => L.edit(d, i, 1, ''), apply: u => L.apply(d, u), text: () => L.text(d), free: () => L.free?.(d) }; };
}
const scenarios = {
  isolated: {}, live: { live: 1 }, 'live+tombs': { live: 1, tombs: 1 }, 'live+bksp': { live: 1, bksp: 1 },
  prefix: { live: 1, late: 1 }, 'prefix+bksp': { live: 1, late: 1, bksp: 1 }, chaos: { live: 1, late: 1, bksp: 1, tombs: 1, chaos: 1 },
  backward: { back: 1 }, 'back-handoff': { back: 1, handoff: 1 },
  'back-after-own': { back: 1, ownBase: 1 }, 'handoff-after-own': { back: 1, handoff: 1, ownBase: 1 },
};
function session(make, S, r) {
  const int = n => Math.floor(r() * n), ids = [1, 2, 3, 4, 5].map(a => [r(), a]).sort().map(x => x[1]);
  const reps = ids.map(a => ({ d: make(a), seen: new Set(), run: [] })), log = [], chars = new Map(), out = {};
  const emit = (w, op) => { const e = { op, deps: new Set(w.seen), i: log.length }; log.push(e); w.seen.add(e.i); return e; };
  const ready = w => log.filter(e => !w.seen.has(e.i) && [...e.deps].every(i => w.seen.has(i)));
  const receive = (w, n) => { for (let q; n-- > 0 && (q = ready(w)).length;) { const e = q[int(q.length)]; w.d.apply(e.op); w.seen.add(e.i); } };
  const type = (w, i) => {
    const t = w.d.text(), c = String.fromCharCode(0x4e00 + chars.size), e = emit(w, w.d.insert(i, c));
    if (w.d.text() !== t.slice(0, i) + c + t.slice(i)) out.misplaced = 1;
    chars.set(c, { ...e, w, left: t[i - 1] }); w.run.push(c); return c;
  };
  const typists = reps.slice(0, 4), owner = reps[4];
  for (let i = 0; i < (S.tombs ? 4 : 2); i++) type(S.ownBase ? typists[0] : owner, i);
  for (const w of typists) receive(w, 99);
  if (S.tombs) { emit(owner, owner.d.remove(1)); emit(owner, owner.d.remove(1)); for (const w of typists) receive(w, int(3)); }
  if (S.back) { // two backward runs into one gap; with handoff each is shared by two replicas
    const runs = [0, 2].map(k => Array.from({ length: 4 }, () => {
      const j = S.handoff ? int(2) : 0, w = typists[k + j], mate = typists[k + 1 - j];
      for (const e of log) if (mate.seen.has(e.i) && !w.seen.has(e.i)) { w.d.apply(e.op); w.seen.add(e.i); }
      return type(w, 1);
    }).reverse().join(''));
    receive(owner, 1e9); if (!runs.every(s => owner.d.text().includes(s))) out.split = 1;
  } else {
    const gap = w => { const t = w.d.text(); return 1 + (S.tombs ? int(t.length - 1) : 0); };
    for (const w of S.late ? typists.slice(0, 1) : typists) type(w, gap(w));
    for (let step = 0; step < 14; step++) {
      const w = typists[int(4)]; if (S.live) receive(w, int(4));
      const t = w.d.text(); w.run = w.run.filter(c => t.includes(c));
      if (S.chaos && r() < 0.3) { if (r() < 0.4 && t) emit(w, w.d.remove(int(t.length))); else type(w, int(t.length + 1)); }
      else if (!w.run.length) type(w, Math.max(0, t.length - 1)); // a late joiner clicks at the end of what it sees
      else if (S.bksp && w.run.length > 1 && r() < 0.3) emit(w, w.d.remove(t.indexOf(w.run.pop())));
      else type(w, t.indexOf(w.run.at(-1)) + 1); // the caret stays attached to the typist's own last character
    }
  }
  for (const w of reps) receive(w, 1e9);
  const t = owner.d.text(); if (reps.some(w => w.d.text() !== t)) out.diverged = 1;
  if (!S.back) for (const [c, e] of chars) { // backward scenarios are judged only on run contiguity, above
    if (chars.get(e.left)?.w !== e.w || !t.includes(c) || !t.includes(e.left)) continue;
    if ([...t.slice(t.indexOf(e.left) + 1, t.indexOf(c))].every(x => chars.get(x).deps.has(e.i))) continue;
    out.split = 1; // claim: this needs some other author to have typed directly after the same character
    if (![...chars.values()].some(x => x.left === e.left && x.w !== e.w)) out.noRival = 1;
  }
  // The plain-words form: where nobody clicks inside or deletes from another's run, each run is one substring.
  if (!S.back && !S.chaos && typists.some(w => !t.includes(w.run.join('')))) out.notSubstring = 1;
  for (const w of reps) w.d.free?.();
  return out;
}
const trials = +process.argv[2];
for (const name of process.argv.slice(3)) {
  const f = factory(name), row = [], other = { diverged: 0, misplaced: 0, noRival: 0, notSubstring: 0 };
  for (const S of Object.values(scenarios)) {
    let split = 0; const r = rng(42);
    for (let i = 0; i < trials; i++) { const o = session(f(), S, r); split += o.split ?? 0; for (const k in other) other[k] += o[k] ?? 0; }
    row.push(split ? (100 * split / trials).toFixed(1) : '0');
  }
  console.log(`| ${name} | ${trials} | ${row.join(' | ')} |`, JSON.stringify(other));
}
