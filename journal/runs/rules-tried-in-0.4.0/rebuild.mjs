// Two of three disks are lost with a removal, a first list, a kill and a customer's record. Then recover and confirm, twice over.
import fs from 'node:fs';
import { Cluster, Laptops, bg, check, is, log, receiver, scene, sleep, until } from './kit.mjs';
await scene(async () => {
  const A = await Cluster.init('desk', undefined, 3, ['--replace-after', '1h']); await A.start(); await A.whole();
  const [ana, mal, eve] = await A.users('editor', ['ana', 'mal', 'eve']); const admin = await A.user('root', 'admin');
  const [wTimes, wNew] = await A.users('wire', ['times', 'newbie']); const [times, newbie] = [await receiver(), await receiver()];
  await A.run(['customer', 'set', 'times', '--desk', 'sport', 'world', '--push', times.url]);
  let deliverer = bg(['deliver', '--dir', A.dir], 'deliver');
  const both = { users: { ana: 'manage', mal: 'manage' } }, alone = { users: { ana: 'manage' } }; const first = {};
  for (const s of ['probe', 'late', 'second']) await ana.file(s, `Old ${s} zebra.`);
  for (const s of ['probe', 'second']) await ana.set('PUT', `${s}/access`, both);
  for (const [s, desk] of [['toll', 'sport'], ['abroad', 'world'], ['fine', 'sport']]) { await ana.file(s, `Words of ${s}.`, { desk }); first[s] = await ana.sign(s, 'release'); }
  await until(() => times.got.length >= 3); const cursor = (await wTimes.feed()).cursor; await sleep(3000);
  await A.kill([0], 'SIGTERM'); const [a1] = [ana.at(1)];
  await a1.set('PUT', 'probe/access', alone); await a1.set('PUT', 'late/access', alone);
  await a1.file('probe', 'Old probe zebra. SECRETONE'); await a1.file('late', 'Old late zebra. SECRETTWO');
  await deliverer.end(); await a1.sign('toll', 'kill', first.toll);
  await A.run(['customer', 'set', 'times', '--desk', 'sport', '--push', times.url]); await A.run(['customer', 'set', 'newbie', '--desk', 'arts', '--push', newbie.url]);
  await A.kill([1, 2]); fs.renameSync(A.nodes[1].data, A.nodes[1].data + '.old'); A.wipe([2]); await A.start(A.all, false); await sleep(15000);
  is('two disks lost', (await ana.once('GET', 'probe/text')).status, 503, 0); times.got.length = 0;
  deliverer = bg(['deliver', '--dir', A.dir], 'deliver');
  // Members and customers keep asking all through the rebuild.
  let watching = true; const seen = new Set();
  const watch = async () => { for (let i = 0; watching; i++) { const n = i % 3; for (const s of ['probe', 'second']) if ((await mal.at(n).once('GET', `${s}/text`, undefined, {}, 2000)).status === 200) seen.add(`mal read ${s} on n${n}`);
    if (/"probe"|"second"/.test((await mal.at(n).once('GET', '/api/stories?q=zebra', undefined, {}, 2000)).text)) seen.add(`mal found it on n${n}`);
    for (const w of [wTimes, wNew]) { for (const it of (await w.at(n).once('GET', '/api/wire', undefined, {}, 2000)).json?.items ?? []) if (it.words) seen.add(`${w.name} listed ${it.story} on n${n}`);
      if ((await w.at(n).once('GET', `toll/sign-offs/${first.toll.id}/text`, undefined, {}, 2000)).status === 200) seen.add(`${w.name} fetched toll on n${n}`); } await sleep(50); } };
  let watcher = watch();
  const recover = async () => { const r = await A.run(['cluster', 'recover'], { show: true }); is('recover', r.status, 0); check('names confirm', /quillhouse confirm/.test(r.all)); for (const n of A.all) is(`an old staff token on n${n}`, (await eve.at(n).get('late/text')).status, 401);
    A.tokens = {}; for (const [i, u] of (await A.users('editor', ['ana', 'mal', 'eve'])).entries()) [ana, mal, eve][i].token = u.token; a1.token = ana.token; admin.token = (await A.user('root', 'admin')).token; is('whole', await A.whole(), true); };
  await recover(); await sleep(4000); await A.run(['status'], { show: true });
  await A.kill([0]); await A.start([0]); await A.whole(); await A.kill([2]); A.wipe([2]); await A.start([2]); await A.whole(); await sleep(3000);
  watching = false; await watcher; is('nothing shown before confirm', [...seen], []); is('no words pushed', times.got.filter(p => p.status === 'usable').length, 0);
  await ana.file('abroad2', 'Unbought.', { desk: 'world' }); await ana.sign('abroad2', 'release');
  await A.run(['confirm', '--yes'], { show: true }); log((await A.run(['customer', 'list'])).out);
  log('times', (await wTimes.feed(cursor)).brief, 'newbie', (await wNew.feed()).brief);
  is('the dropped desk stays dropped, since the folder knew', (await wTimes.feed()).brief.filter(b => b.startsWith('abroad2')), []);
  is('the lost first record is back, since the folder knew', (await wNew.feed()).items.filter(i => i.words).length, 0);
  is('ana reads', (await ana.get('probe/text')).status, 200);
  // The lost disk comes back with the removal, the list, their secrets and the kill.
  await A.kill([1]); A.wipe([1]); fs.renameSync(A.nodes[1].data + '.old', A.nodes[1].data); await A.start([1], false);
  const leaks = new Set(); await until(async () => { for (const n of A.all) { for (const [u, s] of [[mal, 'probe'], [eve, 'late']]) if (/SECRET/.test((await u.at(n).once('GET', `${s}/text`, undefined, {}, 2000)).text)) leaks.add(`${u.name} ${s} n${n}`);
    for (const [u, w] of [[mal, 'SECRETONE'], [eve, 'SECRETTWO']]) if ((await u.at(n).once('GET', `/api/stories?q=${w}`, undefined, {}, 2000)).json?.stories?.length) leaks.add(`${u.name} finds ${w} n${n}`); } }, 40000, 30);
  is('the returning disk leaks nothing', [...leaks], []); await A.whole();
  for (const s of ['probe', 'late', 'second']) log(s, (await admin.get(`${s}/text`)).text, (await admin.get(`${s}/access`)).text);
  await A.run(['status'], { show: true }); await A.run(['confirm', '--yes'], { show: true });
  is('mal is out', (await mal.get('probe/text')).status, 404); is('eve is out', (await eve.get('late/text')).status, 404); is('ana has it', (await ana.get('probe/text')).text, 'Old probe zebra. SECRETONE');
  check('the returned kill is pushed', await until(() => times.got.some(p => p.uri === first.toll.uri && p.status === 'canceled')), times.got.map(p => p.status));
  // A second loss, whose survivor goes back to a disk from between the two.
  await sleep(2000); await A.kill([0], 'SIGTERM'); await a1.set('PUT', 'second/access', alone); await a1.sign('fine', 'kill', first.fine);
  await A.kill([1, 2]); A.wipe([1, 2]); await A.start(A.all, false); await sleep(15000);
  seen.clear(); watching = true; watcher = watch(); await recover(); await sleep(5000); watching = false; await watcher; is('closed again after a second rebuild', [...seen], []);
  await A.run(['confirm', '--yes'], { show: true }); is('open again', (await ana.get('second/text')).status, 200);
});
