// Held-up, repeated and rival writes of texts, headlines, fields and lists.
import { Cluster, Laptops, check, is, log, q, scene, sha, sleep, until } from './kit.mjs';
await scene(async () => {
  const A = await Cluster.init('desk'); await A.start(); await A.whole();
  const [ana, ben, cy] = await A.users('editor', ['ana', 'ben', 'cy']); const rep = await A.user('rep', 'reporter');
  const st = async (u, ...a) => (await u.send(...a)).status; const tag = t => ({ 'if-match': t });
  for (const part of ['text', 'headline']) { const p = `t-${part}/${part}`;
    const one = await ana.must('PUT', p, 'Twelve dead'); is(`${part}: first PUT again`, await st(ana.at(1), 'PUT', p, 'Twelve dead'), 200); is(`${part}: the same by another`, await st(ben, 'PUT', p, 'Twelve dead'), 200);
    is(`${part}: of two PUTs with its tag`, (await Promise.all([st(ana, 'PUT', p, 'Ten dead', tag(one.tag)), st(ben.at(2), 'PUT', p, 'Two dead', tag(one.tag))])).sort(), [200, 412]);
    await cy.set('PUT', p + '?allow-empty=true', '');
    for (const [u, h, want] of [[ben, {}, 428], [ben, tag('*'), 428], [ben, { 'if-none-match': '*' }, 412], [rep, {}, 428], [ana, {}, 428]]) { const s = await st(u, 'PUT', p, 'Twelve dead', h); is(`${part}: ${u.name} refills with ${JSON.stringify(h)} (${s})`, [s === want || (s === 200 && u === ana), (await ana.get(p)).text], [true, '']); }
  }
  const L = new Laptops(); await L.start('cy', cy); await L.do('cy', 'open', { story: 'typed' }); await L.do('cy', 'type', { story: 'typed', text: 'ab' }); await L.do('cy', 'backspace', { story: 'typed', count: 2 }); await L.do('cy', 'field', { story: 'typed', name: 'desk', value: 'sport' }); await L.do('cy', 'field', { story: 'typed', name: 'desk', value: '' }); await L.saved('cy', 'typed');
  is('typed and emptied', await st(ana, 'PUT', 'typed/text', 'x'), 428); is('a cleared desk', await st(ana, 'PATCH', 'typed/fields', { desk: 'world' }), 428); is('a new byline', await st(ana, 'PATCH', 'typed/fields', { byline: 'A' }), 200);
  is('one new and one set field', [await st(ana, 'PATCH', 'typed/fields', { byline: 'B', slug: 's' }), (await ana.get('typed/fields')).json.slug], [428, '']);
  log('put into an emptied text', await A.run(['put', 'typed', '--user', 'robot'], { input: 'Filled', may: true }));
  // A B A
  await ana.file('aba', 'x', { desk: 'a' }); await ana.set('PUT', 'aba/access', { users: { ana: 'manage', ben: 'manage' } });
  const V = { text: ['PUT', 'x', 'y'], fields: ['PATCH', { desk: 'a' }, { desk: 'b' }], access: ['PUT', { users: { ana: 'manage', ben: 'manage' } }, { users: { ana: 'manage', ben: 'manage', cy: 'read' } }] };
  for (const [what, [m, a, b]] of Object.entries(V)) { const p = `aba/${what}`; const t = (await ana.get(p)).tag; await ana.must(m, p, b, tag(t)); await ben.set(m, p, a); const before = await ana.get(p);
    log(what, 'a late copy gets', await st(ana.at(1), m, p, b, tag(t))); is(`${what}: a late copy changes nothing`, (await ana.get(p)).text, before.text); is(`${what}: nor the tag`, (await ana.get(p)).tag, before.tag);
    is(`${what}: another's late request`, await st(ben, m, p, b, tag(t)), 412); is(`${what}: untagged`, await st(ben, m, p, b), 428); is(`${what}: weak or listed junk`, [await st(ben, m, p, b, tag('W/' + before.tag)), await st(ben, m, p, b, tag('""'))].map(s => s >= 400), [true, true]);
    await ben.must(m, p, a, tag(before.tag)); is(`${what}: called off by an unchanged write`, await st(ana, m, p, b, tag(before.tag)), 412); }
  is('untagged DELETE', await st(ana, 'DELETE', 'aba/access'), 428); await ana.set('DELETE', 'aba/access'); is('a late first list', await st(ana, 'PUT', 'aba/access', { users: { ana: 'manage' } }), 428);
  is('a private story\'s first list', await st(ana, 'PUT', `private-${sha('ana').slice(0, 16)}-x/access`, { users: { ana: 'manage', ben: 'read' } }), 428);
  // A laptop's change voids the fields' tag.
  let t = (await ana.get('typed/fields')).tag; await L.do('cy', 'field', { story: 'typed', name: 'embargo', value: '2099-01-01T00:00:00Z' }); await L.saved('cy', 'typed');
  is('an embargo from a laptop voids the tag', await st(ana, 'PATCH', 'typed/fields', { embargo: '2030-01-01T00:00:00Z' }, tag(t)), 412);
  t = (await ana.get('typed/fields')).tag; await L.do('cy', 'type', { story: 'typed', text: 'k', at: 0 }); await L.saved('cy', 'typed'); is('a key does not', await st(ana, 'PATCH', 'typed/fields', { slug: 'k' }, tag(t)), 200);
  // Rival first writes
  for (let i = 0; i < 4; i++) { await ana.must('PUT', `r${i}/headline`, 'h');
    for (const [what, m, f] of [['text', 'PUT', u => u.name], ['fields', 'PATCH', u => ({ desk: u.name })], ['access', 'PUT', u => ({ users: { ana: 'manage', ben: 'manage', cy: 'manage', ['by' + u.name]: 'read' } })]]) {
      const us = [ana, ben.at(1), cy.at(2)]; const s = await Promise.all(us.map(u => st(u, m, `r${i}/${what}`, f(u)))); const now = (await ana.get(`r${i}/${what}`)).text;
      check(`rival first ${what}`, s.filter(x => x === 200).length === 1 && now.includes((what === 'access' ? 'by' : '') + us[s.indexOf(200)].name), [s, now]); } }
  // Counters, by compare and set, while nodes pause and die. Each write appends its own word to what it read.
  await ana.file('c', 'go', { byline: 'go' }); const base = { ana: 'manage', ben: 'manage', cy: 'manage' }; await ana.set('PUT', 'c/access', { users: base });
  const K = { text: ['PUT', r => r.text.split(' ').slice(1), w => ['go', ...w].join(' ')], fields: ['PATCH', r => r.json.byline.split(' ').slice(1), w => ({ byline: ['go', ...w].join(' ') })],
    access: ['PUT', r => Object.keys(r.json.users).filter(n => !base[n]), w => ({ users: { ...base, ...Object.fromEntries(w.map(n => [n, 'read'])) } })] };
  let going = true, n = 0; const any = u => u.at(Math.floor(Math.random() * 3)); const H = { text: [], fields: [], access: [] }, R = { text: [], fields: [], access: [] };
  const work = Object.entries(K).flatMap(([what, [m, of, to]]) => [ana, ben, cy].map(async u => { while (going) {
    const asked = Date.now(); const r = await any(u).once('GET', `c/${what}`, undefined, {}, 1500); if (r.status !== 200) { if (![0, 503].includes(r.status)) check(`GET ${what}`, false, r); await sleep(200); continue; }
    R[what].push({ asked, answered: Date.now(), words: of(r) }); const w = { word: (n++).toString(36), tries: [] }; H[what].push(w);
    for (let k = 0; k < 6 && !w.status; k++) { const a = await any(u).once(m, `c/${what}`, to([...of(r), w.word]), tag(r.tag), Math.random() < 0.25 ? 5 + Math.floor(Math.random() * 60) : 6000); w.tries.push(a.status); if (![0, 503].includes(a.status)) Object.assign(w, { status: a.status, at: Date.now(), text: a.text }); else if (Math.random() < 0.3) break; }
    await sleep(300 + Math.random() * 1500); } }));
  for (let i = 0; i < Number(process.env.FAULTS ?? 10); i++) { const v = i % 3; await sleep(3000 + Math.random() * 2000); if (i % 3 === i % 2) { await A.kill([v]); await sleep(4000); await A.start([v]); } else { A.signal([v], 'SIGSTOP'); await sleep(5000); A.signal([v], 'SIGCONT'); } }
  going = false; await Promise.all(work); await sleep(35000);
  for (const [what, [m, of, to]] of Object.entries(K)) { const last = await ana.get(`c/${what}`); const end = of(last); const by = s => H[what].filter(w => w.status === s);
    log(what, `${by(200).length} won, ${by(412).length} lost, ${by(undefined).length} given up, ${end.length} there`);
    is(`${what}: other answers`, H[what].filter(w => ![200, 412, undefined].includes(w.status)), []); is(`${what}: acknowledged and missing`, by(200).filter(w => !end.includes(w.word)), []);
    is(`${what}: refused and there`, by(412).filter(w => end.includes(w.word)), []); is(`${what}: read and then gone`, [...new Set(R[what].flatMap(r => r.words))].filter(w => !end.includes(w)), []);
    is(`${what}: stale reads`, R[what].filter(r => by(200).some(w => w.at < r.asked && !r.words.includes(w.word))).length, 0); is(`${what}: still writable`, await st(ana, m, `c/${what}`, to([]), tag(last.tag)), 200); }
});
