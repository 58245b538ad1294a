// A restore with no keys and no old folder, archiving while closed, a second restore before any confirm, and a prompt that is answered late.
import fs from 'node:fs';
import { Cluster, Laptops, PORT, bg, check, is, log, root, scene, sleep, until } from './kit.mjs';
await scene(async () => {
  const A = await Cluster.init('site/desk'); await A.start(); await A.whole(); let [ana, mal, eve] = await A.users('editor', ['ana', 'mal', 'eve']);
  const both = { users: { ana: 'manage', mal: 'manage' } }; await A.run(['customer', 'set', 'times', '--desk', 'sport']);
  is('widening needs --all', (await A.run(['customer', 'set', 'times'], { may: true })).status > 0, true);
  for (const s of ['probe', 'late', 'arch']) await ana.file(s, `Old ${s} zebra.`, { desk: 'sport' }); for (const s of ['probe', 'arch']) await ana.set('PUT', `${s}/access`, both);
  await ana.file('toll', 'Ten dead.', { desk: 'sport' }); await ana.sign('toll', 'release');
  fs.mkdirSync(`${root}/far`); await A.run(['backup', `${root}/far/b1`]); fs.rmSync(`${root}/far/b1.keys`);
  const L = new Laptops(); await L.start('ana', ana);
  for (const story of ['probe', 'late', 'newer']) { await ana.set('PUT', `${story}/access`, { users: { ana: 'manage' } }); await L.do('ana', 'open', { story }); await L.do('ana', 'type', { story, at: -1, text: ' SECRET' }); await L.saved('ana', story); }
  await sleep(1000); await L.p.end(); await A.kill(); fs.rmSync(`${root}/site`, { recursive: true });
  const B = await Cluster.init('spare/b', PORT + 40); await B.run(['restore', `${root}/far/b1`], { show: true }); await B.start(); await B.whole();
  [mal] = await B.users('editor', ['mal']); const next = (await B.run(['archive', 'arch'], { show: true })).out.trim(); is('a closed story\'s successor is closed', (await mal.once('GET', `${next}/text`)).status, 503);
  await B.run(['backup', `${root}/far/b2`]); await B.kill();
  const C = await Cluster.init('third/c'); await C.run(['restore', `${root}/far/b2`], { show: true }); await C.start(); await C.whole();
  [ana, mal, eve] = await C.users('editor', ['ana', 'mal', 'eve']); const times = await C.user('times', 'wire'), admin = await C.user('root', 'admin');
  is('still closed after a second restore', [(await mal.once('GET', 'probe/text')).status, (await mal.once('GET', `${next}/text`)).status, (await times.feed()).brief], [503, 503, []]);
  // The admin is reading the prompt while Ana's laptop comes, and a record changes.
  const c = bg(['confirm', '--dir', C.dir], 'confirm', { pipe: true }); let shown = ''; c.stdout.on('data', d => shown += d); await until(() => /y\/N/.test(c.log()), 60000);
  let going = true; const leaks = new Set(); const watch = (async () => { while (going) { for (const [u, s] of [[mal, 'probe'], [eve, 'late'], [eve, 'newer']]) if (/SECRET/.test((await u.once('GET', `${s}/text`)).text)) leaks.add(s); await sleep(100); } })();
  const M = new Laptops(); await M.start('ana', ana); for (const story of ['probe', 'late', 'newer']) await M.do('ana', 'open', { story }, 4000); await sleep(6000);
  await C.run(['customer', 'set', 'times', '--all']); c.stdin.end('y\n'); log('answered late:', await c.ended, shown, c.log());
  is('what was not shown is not confirmed', [(await mal.once('GET', 'probe/text')).status, (await times.feed()).brief], [503, []]);
  await C.run(['confirm', '--yes'], { show: true });
  check('the words come back', await until(async () => (await Promise.all(['probe', 'late', 'newer'].map(s => admin.get(`${s}/text`)))).every(r => /SECRET/.test(r.text)), 40000), M.events.filter(e => e.event === 'refused').slice(-3));
  for (const s of ['probe', 'late', 'newer']) log(s, (await admin.get(`${s}/access`)).text);
  going = false; await watch; is('no leak', [...leaks], []); is('words again', (await times.feed()).brief, ['toll:release@1']); is('successor open', (await mal.get(`${next}/text`)).status, 200);
  is('nothing waits', (await C.run(['confirm'], { show: true })).status, 0);
});
