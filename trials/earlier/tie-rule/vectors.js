const { rules, Tree } = require('./naive');
let s = 7; const r = () => { s = (Math.imul(s, 1664525) + 1013904223) >>> 0; return (Math.imul(s ^ s >>> 15, 0x2c1b3c6d) >>> 0) / 2 ** 32; }; const int = n => Math.floor(r() * n);
const pool = [...'abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789éñß\n\r\uFEFF語字😀📰𝄞'];
function run(rule, n, steps) {
  const t = Array.from({ length: n }, (_, i) => new Tree(rule, i)), logs = t.map(() => []), has = t.map(() => new Set());
  const note = (i, op) => { logs[i].push(op); has[i].add(op); };
  const pull = (i, j) => { for (const op of logs[j]) if (!has[i].has(op)) { t[i].apply(op); note(i, op); } };
  const step = ([k, a, x, y]) => k === 'insert' ? [...y].forEach((c, d) => note(a, t[a].insert(x + d, c))) : k === 'delete' ? Array.from({ length: y }, () => note(a, t[a].remove(x))) : pull(a, x);
  const finish = () => { for (let p = 0; p < 2; p++) for (let i = 0; i < n; i++) for (let j = 0; j < n; j++) if (i !== j) pull(i, j); if (new Set(t.map(x => x.text())).size !== 1) throw Error('diverged'); return t[0].text(); };
  steps?.forEach(step); return { t, step, finish };
}
const cases = []; let differs = 0;
for (let c = 0; c < 300; c++) {
  const n = 2 + int(4), w = run(rules.ownFirst, n), steps = []; let k = int(pool.length);
  for (let i = 0, m = 4 + int(c < 60 ? 6 : 45); i < m; i++) {
    const a = int(n), len = w.t[a].visible().length, p = r(); let st;
    if (p < 0.33) st = ['receive', a, (a + 1 + int(n - 1)) % n];
    else if (p < 0.45 && len) { const at = int(len); st = ['delete', a, at, 1 + int(Math.min(3, len - at))]; }
    else st = ['insert', a, r() < 0.4 ? len : r() < 0.3 ? Math.min(1, len) : int(len + 1), Array.from({ length: 1 + int(3) }, () => pool[k++ % pool.length]).join('')];
    steps.push(st); w.step(st);
  }
  const text = w.finish(); if (run(rules.fugue, n, steps).finish() !== text) differs++;
  cases.push({ authors: n, steps, text });
}
require('fs').writeFileSync('order-cases.jsonl', cases.map(c => JSON.stringify(c)).join('\n') + '\n'); console.log(cases.length, 'cases; plain Fugue differs on', differs);
