// The site is lost with restricted stories, a lost kill and a push customer. Then restore and confirm.
import fs from 'node:fs';
import { Cluster, Laptops, PORT, bg, check, is, log, receiver, root, scene, sha, sleep, until } from './kit.mjs';
await scene(async () => {
  const A = await Cluster.init('site/desk'); await A.start(); await A.whole();
  let [ana, mal, eve] = await A.users('editor', ['ana', 'mal', 'eve']); let ben = await A.user('ben', 'reporter');
  const [times, world] = [await receiver(), await receiver()];
  await A.run(['customer', 'set', 'times', '--desk', 'sport', '--push', times.url]);
  await A.run(['customer', 'set', 'world', '--desk', 'world', 'sport', '--push', world.url]);
  const deliverer = bg(['deliver', '--dir', A.dir], 'deliver');
  fs.mkdirSync(`${root}/far`); fs.cpSync(A.dir, `${root}/far/desk`, { recursive: true, filter: p => !p.endsWith('/data') });
  const follower = bg(['backup', `${root}/far/copy`, '--follow', '--dir', `${root}/far/desk`], 'follow');
  await A.run(['customer', 'set', 'world', '--desk', 'world', '--push', world.url]); // the far folder has the older record
  const priv = `private-${sha('ana').slice(0, 16)}-tip`;
  const all3 = { users: { ana: 'manage', mal: 'manage', ben: 'write' } };
  for (const s of ['probe', 'late', 'reopened', 'grant', 'arch', 'plain', priv, 'hot']) await ana.file(s, `Old words of ${s} zebra.`, { desk: 'sport' });
  for (const s of ['probe', 'reopened', 'arch', 'hot', priv]) await ana.set('PUT', `${s}/access`, all3);
  await ana.set('PUT', 'grant/access', { users: { ana: 'manage' } }); await ana.set('DELETE', 'reopened/access');
  log((await A.run(['archive', 'arch'])).all);
  const first = { hot: await ana.sign('hot', 'release') };
  for (const [s, desk] of [['toll', 'sport'], ['owed', 'sport'], ['moved', 'world'], ['fine', 'sport'], ['other', 'world']]) { await ana.file(s, `Words of ${s}.`, { desk, slug: s }); first[s] = await ana.sign(s, 'release'); }
  check('pushed before', await until(() => times.got.length >= 4 && world.got.length >= 2), times.got);
  times.refuse = true; await ana.sign('owed', 'kill', first.owed);
  const L = new Laptops();
  for (const u of [ana, mal, ben]) { await L.start(u.name, u); await L.do(u.name, 'open', { story: 'probe' }); }
  await L.do('ben', 'offline');
  await until(() => follower.log().includes('caught up'), 60000); await sleep(6000); await follower.end();
  // What the backup lacks
  await ana.set('PUT', 'probe/access', { users: { ana: 'manage', ben: 'write' } });
  await L.do('ana', 'type', { story: 'probe', at: -1, text: ' SECRETONE' }); await L.saved('ana', 'probe');
  await ana.set('PUT', 'late/access', { users: { ana: 'manage' } });
  await L.do('ana', 'open', { story: 'late' }); await L.do('ana', 'type', { story: 'late', at: -1, text: ' SECRETTWO' }); await L.saved('ana', 'late');
  await ana.set('PUT', 'grant/access', { users: { ana: 'manage', ben: 'write' } });
  await L.start('ben2', ben); await L.do('ben2', 'open', { story: 'grant' }); await L.do('ben2', 'type', { story: 'grant', at: -1, text: ' BENSWORDS' }); await L.saved('ben2', 'grant');
  await L.do('ben', 'type', { story: 'probe', at: 0, text: 'OFFLINE ' });
  times.refuse = false; times.got.length = 0; deliverer.kill('SIGSTOP');
  await ana.sign('toll', 'kill', first.toll);
  await ana.file('moved', 'Twelve dead.', { desk: 'sport' }); await ana.sign('moved', 'update', first.moved);
  await ana.file('lostitem', 'Wholly lost.', { desk: 'sport' }); const lostitem = await ana.sign('lostitem', 'release');
  await sleep(500); await Promise.all([A.kill(), deliverer.end(), L.p.end()]); fs.rmSync(`${root}/site`, { recursive: true });
  times.got.length = world.got.length = 0;

  const B = await Cluster.init('spare/new', PORT + 40);
  let r = await B.run(['restore', `${root}/far/copy`], { show: true, input: 'y\n' });
  if (r.status) r = await B.run(['restore', `${root}/far/copy`, ...(process.env.RESTORE ?? '').split(' ').filter(Boolean)], { show: true });
  check('restore names confirm', /quillhouse confirm/.test(r.all));
  await B.start(); await B.whole();
  [ana, mal, eve] = await B.users('editor', ['ana', 'mal', 'eve']); ben = await B.user('ben', 'reporter');
  const [wTimes, wWorld, wAny] = await B.users('wire', ['times', 'world', 'any']); const admin = await B.user('root', 'admin');
  bg(['deliver', '--dir', B.dir], 'deliver2');
  const succ = (await admin.get('/api/stories?q=arch')).text; log('admin finds', succ.slice(0, 200));
  const closed = async when => {
    for (const s of ['probe', 'reopened', 'grant', 'hot', priv, 'arch', 'arch-2', 'arch.2']) for (const u of [ana, mal, eve]) {
      const got = []; for (const [i, p] of ['', '/text', '/html', '/proof', '/headline', '/fields', '/access', '/history', '/sign-offs'].entries()) { const a = await u.at(i % 3).once('GET', s + p); if (a.status === 200 && /zebra|sport|SECRET|"mal"/.test(a.text) && !(p === '/sign-offs' && s === 'hot')) got.push(p); }
      if (got.length) check(`${when}: ${s} closed to ${u.name}`, false, got);
    }
    for (const u of [ana, mal, eve]) for (const n of B.all) { const a = await u.at(n).get('/api/stories?q=zebra&count=true'); is(`${when}: ${u.name} finds on n${n}`, [a.json.stories.map(s => s.id).filter(s => !['plain', 'late'].includes(s)), a.json.count <= 2], [[], true]); }
  };
  await sleep(4000); await closed('restored');
  log('member is told', (await ana.once('GET', 'probe/text')).text, 'outsider', (await eve.once('GET', 'probe/text')).text);
  is('admin reads', (await admin.get('probe/text')).status, 200); is('open story', (await eve.get('plain/text')).status, 200);
  let a = await mal.once('PUT', 'probe/access', all3, { 'if-match': (await admin.get('probe/access')).tag }); check('removed manager cannot confirm himself', a.status >= 400, a);
  a = await mal.once('PATCH', 'probe/fields', { byline: 'x' }); check('nor write', a.status >= 400, a);
  await B.run(['status'], { show: true }); log((await admin.once('GET', '/metrics')).text.match(/^.*quillhouse_(awaits_confirm|lists_waiting).*$/gm));
  const stopsOnly = async when => { const cursors = {};
    for (const w of [wTimes, wWorld, wAny]) { const f = await w.feed(); cursors[w.name] = f.cursor; log(w.name, f.brief ?? f, 'delayed', f.delayed); check(`${when}: ${w.name} is listed only stops`, f.items.every(i => ['hold', 'kill'].includes(i.kind)) && f.delayed > 0);
      for (const s of ['toll', 'fine']) for (const p of ['', '/text', '/html', '/ninjs', '/newsml']) { const x = await w.once('GET', `${s}/sign-offs/${first[s].id}${p}`); if (x.status === 200) check(`${when}: ${w.name} fetches ${s}${p}`, false, x.text); } }
    check(`${when}: only stops pushed`, [...times.got, ...world.got].every(p => p.status !== 'usable'), times.got); return cursors; };
  await stopsOnly('restored');
  check('the owed kill is pushed before confirm', await until(() => times.got.some(p => p.uri === first.owed.uri && p.status === 'canceled')), times.got);
  // The removed user and the colleague who missed it come first.
  const M = new Laptops();
  for (const u of [mal, ben]) { await M.start(u.name, u); log(u.name, await M.do(u.name, 'open', { story: 'probe' }, 4000)); }
  await M.start('ben2', ben); log(await M.do('ben2', 'open', { story: 'grant' }, 4000));
  await sleep(3000); await closed('laptops back');
  is('an editor kills the closed story\'s item', (await eve.trySign('hot', 'kill', first.hot)).status, 200);
  await B.kill(); await B.start(); await B.whole(); await closed('restarted');
  await ana.file('fresh', 'New words.', { desk: 'sport' }); const fresh = await ana.sign('fresh', 'release');
  const cursors = await stopsOnly('restarted');
  r = await B.run(['confirm'], { show: true, input: 'n\n' }); await closed('said no'); await stopsOnly('said no');
  r = await B.run(['confirm'], { may: true }); log('no input:', r.status, r.err.slice(-200)); is('no input confirms nothing', (await ana.once('GET', 'hot/text')).status, 503);
  await ana.sign('toll', 'kill', first.toll);
  is('kill by uri', (await ana.trySign('lostitem', 'kill', lostitem.uri)).status, 200);
  await B.kill([2]);
  r = await B.run(['confirm', '--yes'], { show: true }); is('confirm with a rack down', r.status, 0);
  await B.start([2]); await B.whole();
  for (const n of B.all) is(`ana reads on n${n}`, (await ana.at(n).get('hot/text')).status, 200);
  is('eve does not', (await eve.get('hot/text')).status, 404); is('reopened story is open again', (await eve.get('reopened/text')).status, 200);
  log('mal after confirm (the limit):', (await mal.get('probe/text')).text);
  // The proof of the removal comes only now.
  await M.start('ana', ana); for (const story of ['probe', 'late']) log(await M.do('ana', 'open', { story }, 4000));
  let leak = false; await until(async () => { for (const [u, s] of [[mal, 'probe'], [eve, 'late']]) leak ||= /SECRET/.test((await u.once('GET', `${s}/text`)).text); leak ||= /SECRET/.test(await M.text('mal', 'probe')); return false; }, 8000, 50);
  check('no lost secret reaches the removed or an outsider', !leak);
  for (const s of ['probe', 'late', 'grant']) log(s, (await admin.get(`${s}/text`)).text, (await admin.get(`${s}/access`)).text, 'ana:', (await ana.once('GET', `${s}/text`)).status);
  await B.run(['confirm', '--yes'], { show: true });
  check('all words are back', await until(async () => (await ana.get('probe/text')).text === 'OFFLINE Old words of probe zebra. SECRETONE' && /SECRETTWO/.test((await ana.get('late/text')).text)), [(await ana.get('probe/text')).text, (await ana.get('late/text')).text]);
  is('mal is out', (await mal.get('probe/text')).status, 404); is('eve is out', (await eve.get('late/text')).status, 404);
  log('grant', (await admin.get('grant/text')).text, (await admin.get('grant/access')).text, await M.text('ben2', 'grant'));
  await admin.set('PUT', 'grant/access', { users: { ana: 'manage', ben: 'write' } });
  check('ben\'s words return once he is listed', await until(async () => /BENSWORDS/.test((await ana.get('grant/text')).text), 40000), M.events.filter(e => e.laptop === 'ben2').slice(-4));
  check('search works again', await until(async () => (await ana.get('/api/stories?q=zebra&count=true')).json.count === 8, 15000), (await ana.get('/api/stories?q=zebra&count=true')).json.stories.map(s => s.id));
  await ana.file('moved', 'Two dead.'); const items = (await ana.get('moved/sign-offs')).json.items; await ana.sign('moved', 'correction', [items[0].latest].flat()[0]);
  await sleep(9000);
  for (const w of [wTimes, wWorld, wAny]) log(w.name, 'goes on', (await w.feed(cursors[w.name])).brief, 'anew', (await w.feed()).brief);
  const name = p => `${Object.entries({ ...first, fresh, lostitem }).find(([, s]) => s.uri === p.uri)?.[0]}:${p.status}@${p.version}`;
  log('times was pushed', times.got.map(name)); log('world was pushed', world.got.map(name));
  const last = (c, s) => c.got.filter(p => p.uri === s.uri).sort((x, y) => x.version - y.version).at(-1);
  is('times: toll killed', last(times, first.toll)?.status, 'canceled'); is('times: lost item killed', last(times, lostitem)?.status, 'canceled');
  is('times: lost update is held', last(times, first.moved)?.status, 'withheld'); is('world: corrected', last(world, first.moved)?.text, 'Two dead.');
  is('times: fresh', last(times, fresh)?.text, 'New words.');
  check('no unbought or killed words', !times.got.some(p => /other|Two dead|toll/.test(p.text ?? '')) && !world.got.some(p => /fine|New|toll/.test(p.text ?? '')));
  is('killed words', (await wTimes.get(`toll/sign-offs/${first.toll.id}/text`)).status, 410);
  is('nothing waits', (await B.run(['confirm'], { show: true })).status, 0);
});
