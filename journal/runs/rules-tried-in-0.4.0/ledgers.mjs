// Writes that change nothing, by rivals, across several ledgers, and then across a restore.
import { Cluster, PORT, check, is, log, root, scene, sleep } from './kit.mjs';
await scene(async () => {
  const A = await Cluster.init('desk'); await A.start(); await A.whole(); let [ana, ben] = await A.users('editor', ['ana', 'ben']); const tag = t => ({ 'if-match': t });
  await ana.file('t', 'Dead: 12', { desk: 'a' }); await ana.file('r', 'x'); await ana.set('PUT', 'r/access', { users: { ana: 'manage' } }); const old = {};
  await Promise.all([['text', 'PUT', 'Dead: 12', 'Dead: 120'], ['fields', 'PATCH', { desk: 'a' }, { desk: 'late' }]].map(async ([what, m, same, late]) => {
    const tags = new Set(), odd = []; const p = `t/${what}`;
    for (let i = 0; i < 280; i++) { const t = (await ana.at(i % 3).get(p)).tag; if (tags.has(t)) odd.push(`${i}: tag again`); tags.add(t);
      const s = await Promise.all([ana.at(i % 3), ben.at((i + 1) % 3)].map(async u => (await u.send(m, p, same, tag(t))).status)); if (`${s.sort()}` !== '200,412') odd.push(`${i}: ${s}`);
      if (i % 9 === 0 || i > 250) { const l = (await ana.send(m, p, late, tag(t))).status; if (l !== 412) odd.push(`${i}: late ${l}`); }
      if (what === 'text' && i % 7 === 0) { const { version } = (await ana.get('t/proof')).json; const e = await ana.send('PATCH', p, { version, changes: [] }); const l = await ana.at(1).send('PATCH', p, { version, changes: [{ at: 8, deleted: 0, inserted: '0' }] }); if (e.status !== 200 || l.status !== 412) odd.push(`${i}: patch ${e.status} ${l.status}`); }
      if (i === 200 && what === 'text') await A.run(['backup', `${root}/b`]); if (i === 230) old[what] = t; }
    is(`${what}: 280 rounds`, odd, []); }));
  is('unchanged', [(await ana.get('t/text')).text, (await ana.get('t/fields')).json.desk], ['Dead: 12', 'a']); old.access = (await ana.get('r/access')).tag; await A.kill();
  const B = await Cluster.init('new', PORT + 40); await B.run(['restore', `${root}/b`], { input: 'y\n' }); await B.start(); await B.whole(); await B.run(['confirm', '--yes']); [ana, ben] = await B.users('editor', ['ana', 'ben']);
  is('a list\'s tag from before the restore', (await ana.send('PUT', 'r/access', { users: { ana: 'manage', ben: 'read' } }, tag(old.access))).status, 412);
  await ana.set('PUT', 't/text', 'Dead: 13'); await ben.set('PATCH', 't/fields', { desk: 'b' }); await ana.set('PUT', 'r/access', { users: { ana: 'manage', cy: 'read' } });
  const { version } = (await ana.get('t/proof')).json; await ana.must('PATCH', 't/text', { version, changes: [{ at: 8, deleted: 0, inserted: '!' }] });
  is('written after the restore', [(await ana.get('t/text')).text, (await ana.get('t/fields')).json.desk], ['Dead: 13!', 'b']);
  is('no untagged change', [(await ben.send('PUT', 't/text', 'x')).status, (await ben.send('PATCH', 't/fields', { desk: 'c' })).status], [428, 428]);
});
