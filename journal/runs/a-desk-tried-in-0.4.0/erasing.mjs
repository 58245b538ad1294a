// Follows docs/operate/erasing.md and docs/operate/keys.md on six used nodes, one of them down, while six laptops type.
// CLASSPATH must have RocksDB and Lucene, and JAVA_HOME a JDK 25: node erasing.mjs
import { execFile } from 'node:child_process';
import fs from 'node:fs';
import { promisify } from 'node:util';
import { Cluster, Laptops, PORT, bg, check, is, log, q, receiver, root, scene, sha, sleep, until } from '../rules-tried-in-0.4.0/kit.mjs';
import { Tab, launch } from './browser.mjs';
const NAME = /zorblatt\w*|𐌶/gi, named = it => [...new Set(JSON.stringify(it).match(NAME))];
const traces = async (...paths) => (await promisify(execFile)(`${process.env.JAVA_HOME}/bin/java`, ['--enable-native-access=ALL-UNNAMED', '-Dstdout.encoding=UTF-8', 'traces/Traces.java', ...paths])).stdout.replaceAll(root, '.').trim();
const grep = async (file, words = 'Zorblatt') => (await q(['grep', words, `${root}/${file}`], { may: true })).out.split('\n').filter(Boolean);
await scene(async () => {
  const A = await Cluster.init('desk', PORT, 6), DOWN = 5, UP = [0, 1, 2, 3, 4]; await A.start(); await A.whole();
  let [ana, eve] = await A.users('editor', ['ana', 'eve']), admin = await A.user('root', 'admin'), poller = await A.user('poller', 'wire');
  const copyOfDesk = name => { fs.cpSync(A.dir, `${root}/${name}`, { recursive: true, filter: p => !p.endsWith('/data') }); return `${root}/${name}`; };
  const [times, slow] = [await receiver(), await receiver()]; slow.refuse = true;
  await A.run(['customer', 'set', 'times', '--push', times.url]); await A.run(['customer', 'set', 'slow', '--push', slow.url]);
  const [far, pusher] = [copyOfDesk('far'), copyOfDesk('pusher')];
  const deliverer = bg(['deliver', '--dir', pusher], 'deliver'), follower = bg(['backup', `${root}/followed`, '--follow', '--dir', far], 'follow');
  for (let i = 0; i < 300; i += 10) await Promise.all(Array.from({ length: 10 }, async (_, j) => { await ana.must('PUT', `old-${i + j}`, { uri: `urn:old:${i + j}`, bodies: [{ contentType: 'text/plain', value: `Old story ${i + j}. `.repeat(40) }] }); if (j < 2) await ana.sign(`old-${i + j}`, 'release'); }));

  const L = new Laptops(), names = ['t0', 't1', 't2', 't3', 't4', 't5'], typed = {}; let typing = true;
  for (const u of await A.users('reporter', names)) { await L.start(u.name, u); await L.do(u.name, 'open', { story: `live-${u.name}` }); typed[u.name] = ''; }
  const load = Promise.all(names.map(async n => { for (; typing; await sleep(200)) { const text = 'abcdefg '[Math.random() * 8 | 0], r = await L.do(n, 'type', { story: `live-${n}`, at: -1, text }); if (r.edit) typed[n] += text; else check('a key is taken', false, r); } }));

  // The name goes into every kind of place.
  const sign = async (story, kind, follows, more = {}, range) => {
    const body = { kind, signedAt: new Date().toISOString(), follows: follows?.id, reason: 'Legal', ...more };
    if (!['hold', 'kill'].includes(kind)) { const p = (await ana.must('GET', `${story}/proof`)).json, [from, to] = range ?? [0, [...p.text].length]; body.words = { version: p.version, from, to, sha256: sha([...p.text].slice(from, to).join('')), ...more.words }; }
    const r = await ana.send('POST', `${story}/sign-offs`, body); if (r.status !== 200) log(`${kind} of ${story}:`, r.status, r.text); return r.json;
  };
  const mine = `private-${sha('ana').slice(0, 16)}-tip`, out = {};
  for (const s of ['trial', 'secret', 'embargoed', 'twice', 'typed', 'refused', 'takes', 'discussed', mine]) await ana.file(s, `A child gave evidence in ${s.slice(0, 7)}.`);
  await L.start('ana', ana); await L.start('away', ana);
  for (const s of ['trial', 'secret', 'embargoed', 'twice', mine]) { await ana.file(s, 'A child gave evidence. ZorblattBody', { slug: 'ZorblattSlug', byline: 'ZorblattByline', desk: 'courts' }); await ana.set('PUT', `${s}/headline`, 'ZorblattHeadline'); }
  await L.do('ana', 'open', { story: 'trial' }); await L.do('ana', 'field', { story: 'trial', name: 'note', value: 'ZorblattNote' });
  await L.do('ana', 'format', { story: 'trial', from: 2, to: 7, style: 'link', value: 'https://example.org/ZorblattLink' }); await L.saved('ana', 'trial');
  await L.do('ana', 'open', { story: 'typed' }); for (const text of 'Zorblatt𐌶') { await L.do('ana', 'type', { story: 'typed', at: -1, text }); await L.saved('ana', 'typed'); }
  await L.do('ana', 'backspace', { story: 'typed', count: 9 });
  await L.do('away', 'open', { story: 'trial' }); await L.do('away', 'offline'); await L.do('away', 'type', { story: 'trial', at: -1, text: ' ZorblattUnsent' });
  await ana.set('PUT', 'secret/access', { users: { ana: 'manage' } });
  await ana.set('PATCH', 'embargoed/fields', { embargo: new Date(Date.now() + 864e5).toISOString().replace(/\.\d+/, '') });
  await ana.must('PUT', 'imported', { uri: 'https://other.example/news/ZorblattUri', bodies: [{ contentType: 'text/plain', value: 'A child gave evidence. ZorblattBody' }] });
  for (const s of ['trial', 'secret', 'embargoed', 'twice']) out[s] = await sign(s, 'release');
  out.trial = await sign('trial', 'update', out.trial, { reason: 'ZorblattReason' }); out.secret = await sign('secret', 'hold', out.secret, { reason: 'ZorblattHold' });
  out.takes = await sign('takes', 'release', undefined, { take: { headline: 'ZorblattTake' } }, [0, 7]);
  await sign('refused', 'release', undefined, { reason: 'ZorblattRefused', words: { sha256: sha('other words') } });
  const browser = await launch(), tab = await Tab.open(browser, eve, '/stories/discussed');
  await tab.click('child', 2); await tab.keys('Control+Alt+m'); await tab.type('Is this ZorblattComment?\n'); await tab.keys('Escape'); await tab.button('Suggest').click(); await tab.change('evidence', 'ZorblattSuggested'); await sleep(500); await tab.saved();
  await A.run(['archive', 'twice']);
  for (const n of A.all) await ana.at(n).get('/api/stories?q=ZorblattBody');
  check('the name is pushed', await until(() => named(times.got).length > 4), named(times.got));
  const { cursor } = await poller.feed(); await until(() => follower.log().includes('caught up'), 60000); await sleep(3000);
  await A.kill([DOWN]); const seen = await traces(A.nodes[DOWN].data, `${root}/followed`);
  log('the decoder finds, before the purge:', named(seen)); check('the decoder finds the name', named(seen).length >= 12, seen);

  // docs/operate/erasing.md, and once more if its last step finds anything.
  const purged = [];
  for (let round = 1; round <= 2; round++) {
    await A.run(['backup', `${root}/${round}.backup`]); const ids = await grep(`${round}.backup`); log(`round ${round}: grep prints`, ids);
    if (round > 1) is('one round of the manual is enough', ids, []);
    if (!ids.length) break;
    const next = {};
    for (const id of ids) {
      const text = await ana.get(`${id}/text`); if (text.status !== 200) continue;
      await ana.set('PUT', `${id}/text`, text.text.replace(/ ?Zorblatt\w*/g, '')); await ana.set('PUT', `${id}/headline`, 'Evidence'); await ana.set('PATCH', `${id}/fields`, { slug: '', byline: '' });
      if (id === 'trial') { await L.do('ana', 'field', { story: id, name: 'note', value: '' }); await L.do('ana', 'format', { story: id, from: 2, to: 7, style: 'link', value: null }); await L.saved('ana', id); }
      next[id] = (await A.run(['archive', id])).out.trim();
    }
    if (round === 1) {
      await sign(next.trial, 'correction', out.trial); await sign(next.secret, 'kill', out.secret); await sign(next.embargoed, 'kill', out.embargoed, { withoutHeadline: true });
      await sign(next[ids.find(it => it.startsWith('twice.'))], 'kill', out.twice, { withoutHeadline: true });
      out.takes = await sign(next.takes, 'correction', out.takes, {}, [0, 7]);
    } else for (const id of Object.keys(next).filter(it => it.startsWith('takes'))) await sign(next[id], 'kill', out.takes, { withoutHeadline: true });
    for (const id of ids) { const r = await A.run(['purge', id, '--yes', '--timeout', '90s'], { show: id === ids[0], may: true }); check(`purge ${id} names the node that is down`, r.status === 1 && r.err.includes(`n${DOWN}`), r.all); purged.push(id); }
  }
  slow.refuse = false; await L.do('away', 'online'); await L.do('away', 'open', { story: 'trial' }, 3000);
  const noRouteHasIt = async (when, nodes) => { for (const n of nodes) {
    const got = [], feed = await admin.at(n).feed(), ask = async path => { const words = named((await admin.at(n).once('GET', path)).text); if (words.length) got.push(`${path}: ${words}`); };
    got.push(...named([feed.items, (await poller.at(n).feed(cursor)).items]));
    for (const { story, id } of feed.items.filter(it => !it.story.startsWith('old-'))) for (const form of ['text', 'html', 'ninjs', 'newsml']) await ask(`${story}/sign-offs/${id}/${form}`);
    const listed = (await ana.at(n).get('/api/stories?q=child')).json.stories.map(it => it.id);
    for (const p of ['', '/text', '/text?copy=local', '/html', '/headline', '/fields', '/proof', '/edits', '/audit', '/sign-offs']) await Promise.all([...purged, ...listed].map(id => ask(id + p)));
    for (const p of ['/api/stories?limit=200', '/api/names', '/api/ready', '/api/cluster', '/metrics']) await ask(p);
    got.push(...(await ana.at(n).get('/api/stories?q=ZorblattBody')).json.stories.map(it => it.id));
    is(`${when}: no route of n${n} has the name`, got, []);
  } };
  await noRouteHasIt('one node down', [0, 4]);
  check('the slow customer catches up', await until(() => slow.got.length >= 60, 60000), slow.got.length); await sleep(8000);
  is('and is not pushed the name after the purge', named(slow.got), []);
  log('the open tab went to', tab.page.url().replace(/.*\//, ''), 'and shows', named(await tab.page.content())); await tab.close(); await browser.close();

  // docs/operate/keys.md. The node that is down keeps the stolen key, and a thief has a follower, a tail and a long poll.
  const stolen = copyOfDesk('stolen'), downKey = `${A.dir}/nodes/n${DOWN}/cluster.key`, oldKey = fs.readFileSync(downKey), old = { ana, admin, poller };
  const keys = async step => { const r = await A.run(['keys', step], { show: true }); is(`keys ${step}`, r.status, 0); for (const d of [far, pusher]) fs.copyFileSync(`${A.dir}/cluster.key`, `${d}/cluster.key`); fs.writeFileSync(downKey, oldKey); };
  const thieves = [bg(['tail', 'live-t0', '--dir', stolen], 'thief-tail'), bg(['backup', `${root}/thief-copy`, '--follow', '--dir', stolen], 'thief-follow')];
  await L.start('thief', old.ana); await L.do('thief', 'open', { story: 'live-t0' }); await until(() => thieves[1].log().includes('caught up'), 60000);
  await keys('add'); await keys('use'); await old.poller.feed(); await A.run(['status'], { show: true });
  A.tokens = {}; ana = await A.user('ana'); admin = await A.user('root', 'admin'); poller = await A.user('poller', 'wire');
  for (const u of await A.users('reporter', names)) await L.do(u.name, 'renew', { token: u.token });
  const end = (await old.poller.feed(cursor)).cursor;
  const polls = UP.map(n => until(async () => { const r = await old.poller.at(n).once('GET', `/api/wire?wait=25&cursor=${encodeURIComponent(end)}`, undefined, {}, 40000); return (r.status === 401 || r.text.includes('AFTERDROP')) && r; }, 180000, 0));
  await keys('drop');
  await L.do('t0', 'type', { story: 'live-t0', at: -1, text: 'AFTERDROP' }); typed.t0 += 'AFTERDROP';
  await ana.file('after', 'AFTERDROP'); await ana.set('PUT', 'after/headline', 'AFTERDROP'); await sign('after', 'release');
  await L.do('thief', 'type', { story: 'live-t0', at: 0, text: 'FORGED' });
  is('a long poll with the old key gets nothing new', (await Promise.all(polls)).map(r => r.status), UP.map(() => 401));
  check('the old cursor goes on', (await poller.feed(end)).items.some(it => it.story === 'after')); check('pushes go on', await until(() => times.got.some(it => it.text === 'AFTERDROP')));
  for (const n of UP) for (const p of ['after/text', '/api/cluster', '/api/wire', '/api/customers']) { const { status } = await old.admin.at(n).once('GET', p); if (status !== 401) is(`the old key at n${n} ${p}`, status, 401); }
  for (const words of [['cat', 'after', '--timeout', '8s'], ['backup', `${root}/thief.backup`, '--timeout', '8s'], ['revoke', 'ana'], ['customer', 'list'], ['status']]) is(`the thief's ${words[0]} fails`, (await q([...words, '--dir', stolen], { show: true, limit: 30000 })).status === 0, false);
  await A.start([DOWN], false); await sleep(20000);
  for (const p of ['after/text', 'live-t0/text', 'live-t0/text?copy=local', 'trial/text', 'trial/text?copy=local']) { const r = await old.admin.at(DOWN).once('GET', p); log(`n${DOWN} on the old key, ${p}:`, r.status, named(r.text)); check('it gives nothing new', !r.text.includes('AFTERDROP')); }
  await A.run(['status'], { show: true });
  check('the thief hears nothing', !thieves[0].log().includes('AFTERDROP') && !(await L.text('thief', 'live-t0')).includes('AFTERDROP')); is('nor does his follower', await grep('thief-copy', 'AFTERDROP'), []);
  await Promise.all(thieves.map(it => it.end())); await L.do('thief', 'stop');
  fs.copyFileSync(`${A.dir}/cluster.key`, downKey); check('the node rejoins with the new file', await A.whole());
  for (const id of purged) { const r = await A.run(['purge', id, '--yes', '--timeout', '90s'], { may: true }); check(`purge ${id} finishes`, r.status === 0, r.all); }
  await noRouteHasIt('all up', [1, DOWN]);

  typing = false; await load;
  for (const n of names) { await L.saved(n, `live-${n}`); is(`all ${typed[n].length} keys of ${n} are saved`, (await ana.get(`live-${n}/text`)).text === typed[n], true); }
  is('no typist was refused', L.events.filter(e => names.includes(e.laptop) && e.event === 'refused').slice(0, 3), []);
  is('the outsider is still out', (await (await A.user('eve')).get('/api/stories?q=child')).json.stories.filter(it => /^(secret|private)/.test(it.id)), []);
  check('the embargoed item never went out', !times.got.some(it => it.uri === out.embargoed.uri));
  await A.run(['backup', `${root}/last.backup`]); is('grep of the last backup', await grep('last.backup'), []); is('grep of the follower', await grep('followed'), []); is('the follower went on', (await grep('followed', 'AFTERDROP')).sort(), ['after', 'live-t0']);
  await Promise.all([A.kill(), follower.end(), deliverer.end()]);
  const logs = fs.readdirSync(root).filter(it => it.endsWith('.log')), left = await traces(...['desk', 'far', 'pusher', 'followed', 'last.backup', ...logs].map(it => `${root}/${it}`));
  log(`files that have the name:\n${left}`); is('no file has the name', named(left), []);
  const B = await Cluster.init('restored'); await B.run(['restore', `${root}/1.backup`]); is('a restore of the first backup repeats the purges', await traces(B.dir), '');
});
