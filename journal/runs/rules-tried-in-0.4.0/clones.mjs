// A laptop is cloned with its memory, both type, and backups of the loser's folder are restored. Every letter is typed once. Run `javac twin/Twin.java` first.
import fs from 'node:fs';
import { Cluster, Laptops, check, log, root, scene, sleep, until } from './kit.mjs';
const twin = { env: { QUILLHOUSE_JAVA_OPTS: `-XX:TieredStopAtLevel=1 -XX:AOTMode=off -Xbootclasspath/a:${process.cwd()}/twin -Djava.security.properties=${process.cwd()}/twin/props -Dtwin.flag=${root}/flag` } };
let seed = Number(process.env.SEED ?? 1); const rnd = n => (seed = (seed * 48271) % 2147483647) % n; let cp = 0x4e00;
await scene(async () => {
  const A = await Cluster.init('desk'); await A.start(); await A.whole(); const [ana, ben] = await A.users('editor', ['ana', 'ben']);
  const N = 40, ids = Array.from({ length: N }, (_, i) => `s${i}`), typed = {}, deleted = {}; const stopped = new Set();
  const edit = async (L, who, story, n = 1 + rnd(3)) => { for (let k = 0; k < n; k++) { const len = (await L.do(who, 'digest', { story })).length;
    if (rnd(5) === 0 && len > 2) { const r = await L.do(who, 'delete', { story, at: rnd(len), count: 1 }); if (r.deleted) deleted[story] += r.deleted; }
    else { const text = String.fromCodePoint(cp++, cp++); if (!(await L.do(who, 'type', { story, text, ...(rnd(2) && { at: rnd(3) ? len : rnd(len + 1) }) })).error) typed[story] += text; } } };
  const B = new Laptops('ben'); await B.start('ben', ben);
  for (const s of ids) { typed[s] = deleted[s] = ''; await B.do('ben', 'open', { story: s }); await edit(B, 'ben', s, 2); await B.saved('ben', s); }
  fs.writeFileSync(`${root}/flag`, ''); const [P, Q] = [new Laptops('p', twin), new Laptops('q', twin)];
  for (const s of ids) for (const L of [P, Q]) { await L.start(s, ana, { servers: [A.nodes[rnd(3)].url], only: true }); await L.do(s, 'open', { story: s }); await L.do(s, 'offline'); await edit(L, s, s); }
  fs.rmSync(`${root}/flag`); await sleep(1500); fs.cpSync(Q.dir, `${root}/r1`, { recursive: true });
  for (const s of ids) if (rnd(2)) await edit(Q, s, s); await sleep(1500); fs.cpSync(Q.dir, `${root}/r2`, { recursive: true });
  const R = [new Laptops('r1'), new Laptops('r2')];
  for (const s of ids) { if (rnd(2)) await edit(B, 'ben', s); for (const L of R) { await L.start(s, ana, { offline: true }); await L.do(s, 'open', { story: s }); if (rnd(2)) await edit(L, s, s); } }
  await Promise.all(ids.map(async s => { const order = [Q, ...R].sort(() => rnd(3) - 1); order.splice(rnd(4) ? 0 : 1, 0, P); const gap = rnd(3) ? 2500 : 0; await sleep(rnd(8000)); for (const L of order) { await L.do(s, 'online'); await sleep(gap); } }));
  await sleep(25000); const all = [P, Q, ...R];
  for (const L of all) for (const e of L.events) if (e.event === 'refused' && !e.retryable) { if (!stopped.size) log('a stopped laptop says:', e.reason); stopped.add(`${all.indexOf(L)}${e.story}`); }
  let good = 0;
  for (const s of ids) { const text = (await ana.get(`${s}/text`)).text; const texts = await Promise.all(all.map(L => L.text(s, s))); const isStopped = i => stopped.has(`${i}${s}`);
    const twice = [...text].filter((c, i) => text.indexOf(c) !== i), lost = [...typed[s]].filter(c => !deleted[s].includes(c) && !text.includes(c) && !texts.some((t, i) => isStopped(i) && t.includes(c)));
    const back = [...deleted[s]].filter(c => text.includes(c) && !all.some((_, i) => isStopped(i))), differ = texts.map((t, i) => !isStopped(i) && t !== text);
    if (twice.length + lost.length + back.length || differ.includes(true)) check(s, false, { twice, lost, back, differ, text, texts }); else good++; }
  log(`${good} of ${N} held; ${stopped.size} of ${4 * N} laptops stopped;`, (await (await fetch(A.nodes[0].url + '/metrics')).text()).match(/^quillhouse.*(dispute|fork).*$/gm));
});
