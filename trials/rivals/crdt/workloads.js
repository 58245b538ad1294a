// Seeded, library-independent edit lists. An edit is [pos, deleteCount, insertText, author?].
const fs = require('fs'), zlib = require('zlib'), path = require('path');
const rng = s => () => { s = (Math.imul(s, 1664525) + 1013904223) >>> 0; return (Math.imul(s ^ s >>> 15, 0x2c1b3c6d) >>> 0) / 2 ** 32; };

function tracesDir() {
  const dir = path.resolve(process.env.INIT_CWD ?? '', process.env.TRACES ?? path.join(__dirname, '../../../test-data/traces'));
  if (fs.existsSync(path.join(dir, 'seph-blog1.json.gz'))) return dir;
  console.error(`No traces in ${dir}. Set TRACES to the folder that holds automerge-paper.json.gz and seph-blog1.json.gz.`);
  process.exit(1);
}

function trace(name) {
  const j = JSON.parse(zlib.gunzipSync(fs.readFileSync(path.join(tracesDir(), name + '.json.gz'))));
  return { edits: j.txns.flatMap(t => t.patches), end: j.endContent };
}

function reconnect() {
  const r = rng(1), int = n => Math.floor(r() * n), burst = () => 1 + Math.floor(-11.5 * Math.log(1 - r()));
  const words = trace('seph-blog1').end.match(/[A-Za-z]+/g);
  let pool = '';
  const prose = n => { while (pool.length < n) pool += words[int(words.length)] + ' '; const s = pool.slice(0, n); pool = pool.slice(n); return s; };
  const base = prose(20000), a = [], b = [];
  // A: 150 carets; a burst jumps to a random place half of the time; one burst in ten deletes.
  const carets = Array.from({ length: 150 }, () => int(base.length));
  for (let len = base.length, added = 0; added < 2e6;) {
    const w = int(150); if (r() < 0.5) carets[w] = int(len + 1);
    const p = carets[w]; let n = burst();
    if (r() < 0.1) {
      if (!(n = Math.min(n, p))) continue;
      a.push([p - n, n, '', 100 + w]); len -= n;
      for (let i = 0; i < 150; i++) if (carets[i] > p - n) carets[i] = Math.max(p - n, carets[i] - n);
    } else {
      n = Math.min(n, 2e6 - added); a.push([p, 0, prose(n), 100 + w]); len += n; added += n;
      for (let i = 0; i < 150; i++) if (carets[i] > p || i === w) carets[i] += n;
    }
  }
  // B: the same bursts from one author, a keystroke per edit.
  for (let len = base.length, p = 0; b.length < 40000;) {
    if (r() < 0.5) p = int(len + 1);
    const del = r() < 0.1;
    for (let n = burst(); n-- && b.length < 40000;) {
      if (!del) { b.push([p++, 0, prose(1)]); len++; } else if (p) { b.push([--p, 1, '']); len--; }
    }
  }
  return { base, a, b };
}

function shuffled(n, seed) {
  const r = rng(seed), x = Array.from({ length: n }, (_, i) => i);
  for (let i = n - 1; i > 0; i--) { const j = Math.floor(r() * (i + 1)); [x[i], x[j]] = [x[j], x[i]]; }
  return x;
}
module.exports = { tracesDir, trace, reconnect, shuffled };
