// A wrong cluster.key, and founders that are installed again. SHIM names trials/promises/lib/shim.c, compiled.
import fs from 'node:fs'; import path from 'node:path';
import { Cluster, PORT, check, is, log, q, req, root, scene, sleep, until } from './kit.mjs';
const keyOf = (c, i) => path.join(path.dirname(c.nodes[i].config), 'cluster.key');
const later = days => { const f = `${root}/dials${days}`; if (!fs.existsSync(f)) fs.writeFileSync(f, BigInt64Array.of(BigInt(days * 86400000), 0n, 0n)); return { env: { LD_PRELOAD: process.env.SHIM, DIALS: f } }; };
const ends = async (p, ms = 40000) => [await Promise.race([p.ended, sleep(ms).then(() => 'runs')]), p.log().trim().split('\n').at(-1).slice(-260)];
await scene(async () => {
  const A = await Cluster.init('desk'), X = await Cluster.init('other', PORT + 40); const ana = await A.user('ana');
  fs.cpSync(A.dir, `${root}/pristine`, { recursive: true });
  await A.start(); await A.whole(); for (let i = 0; i < 5; i++) await ana.file(`s${i}`, `Story ${i}`); await A.run(['backup', `${root}/b`]);
  const right = fs.readFileSync(keyOf(A, 0)), wrong = fs.readFileSync(keyOf(X, 0));
  const sound = async when => { await A.whole(); for (const n of A.all) is(`${when}: n${n}`, (await ana.at(n).get('s3/text')).text, 'Story 3'); is(`${when}: nothing is called damaged`, A.all.flatMap(i => fs.readdirSync(A.nodes[i].data).filter(f => /damaged|lost/.test(f))), []); };
  await A.kill(); A.all.forEach(i => fs.writeFileSync(keyOf(A, i), wrong));
  for (const r of await Promise.all(A.all.map(i => ends(A.launch(i))))) check('a wrong key is refused after kill -9', r[0] === 1 && /cluster.key/.test(r[1]), r);
  is('inspect still works', (await q(['inspect', A.nodes[0].data, '--story', 's3'])).out, 'Story 3');
  fs.writeFileSync(keyOf(A, 0), right.subarray(0, 20)); log('a cut key', await ends(A.launch(0))); fs.writeFileSync(keyOf(A, 0), right.toString().trim() + '\r\n');
  [1, 2].forEach(i => fs.writeFileSync(keyOf(A, i), right)); await A.start(); await sound('right key again');
  await A.kill([2]); A.wipe([2]); fs.writeFileSync(keyOf(A, 2), wrong); log('an empty disk with a wrong key', await ends(A.launch(2), 25000), (await req(A.nodes[2].url + '/ready')).status); await A.run(['status'], { show: true });
  await ana.file('meanwhile', 'x'); await A.kill([2]); fs.writeFileSync(keyOf(A, 2), right); await A.start([2]); await sound('and then the right one');
  fs.writeFileSync(`${A.dir}/cluster.key`, wrong); await A.run(['status'], { show: true }); await A.run(['confirm'], { show: true }); fs.writeFileSync(`${A.dir}/cluster.key`, right);
  await A.kill();
  await X.run(['restore', `${root}/b`], { input: 'y\n' }); const restoredKey = fs.readFileSync(keyOf(X, 0)); fs.writeFileSync(keyOf(X, 0), right); const r = await ends(X.launch(0)); check('a restored folder refuses the old cluster\'s key', r[0] === 1, r); await X.kill([0]);
  // Founders, eight days on.
  const issue = async days => (await A.run(['token', '--user', 'ana', '--role', 'editor'], later(days))).out.trim(); ana.token = await issue(8);
  const start = async () => { A.all.forEach(i => A.launch(i, later(8))); await until(async () => (await ana.at(2).once('GET', 's3/text')).status, 90000); await sleep(12000); };
  await start(); is('used folders, eight days on', (await ana.get('s3/text')).text, 'Story 3'); await A.kill();
  for (const how of ['missing', 'init\'s', 'mixed']) { A.wipe(A.all);
    for (const i of how === 'missing' ? [] : how === 'mixed' ? [0, 1] : A.all) fs.cpSync(A.nodes[i].data.replace(A.dir, `${root}/pristine`), A.nodes[i].data, { recursive: true });
    await start(); for (const n of A.all) is(`${how} folders, n${n}`, [(await ana.at(n).once('GET', 's3/text')).status, (await ana.at(n).once('PUT', 's3/text', 'New', {}, 8000)).status || 503], [503, 503]);
    if (how !== 'mixed') await A.kill(); }
  await A.run(['status'], { show: true, ...later(8) }); await A.run(['cluster', 'recover'], { show: true, ...later(8) }); await sleep(1000); ana.token = await issue(8); is('after recover', (await ana.send('PUT', 's3/text', 'New')).status, 200); await A.run(['confirm', '--yes'], { show: true, ...later(8) }); await A.run(['status'], { show: true, ...later(8) });
});
