// Two editors cover a verdict in takes. It prints each dialog, the margins and what a customer gets.
import { log, scene, sleep } from '../rules-tried-in-0.4.0/kit.mjs';
import { Tab, desk, launch } from './browser.mjs';
await scene(async () => {
  const c = await desk(), users = await c.users('editor', ['ana', 'ben']), times = await c.user('times', 'wire'), browser = await launch(), story = `verdict-${Date.now()}`;
  const [a, b] = await Promise.all(users.map((u, i) => Tab.open(browser, u, `/stories/${story}`, { width: 1366, height: 768 }, i)));
  const margins = async when => { await sleep(2500); log(when, await b.page.locator('[data-take]').evaluateAll(ls => ls.map(l => `${l.dataset.take} <${l.textContent}>`))); };
  const line = async (t, words) => { await t.editor.focus(); await t.keys('Control+End Enter'); await t.type(words); await t.saved(); };
  const send = async (t, button, shot, title) => {
    await button.click(); await sleep(1200); for (const choice of await t.dialog.getByRole('radio', { name: /^(The selection|Only this one)/ }).all()) await choice.check();
    if (title) await t.page.getByLabel('own title').fill(title);
    for (const box of await t.dialog.getByRole('textbox', { name: /reason|wrong|why|changed/i }).all()) await box.fill('Legal');
    log(`${shot}:`, (await t.dialog.innerText()).replace(/\s+/g, ' ')); await t.shot(`take-${shot}`);
    for (const box of await t.dialog.locator('input[type=checkbox][required]').all()) await box.check();
    const go = t.dialog.getByRole('button', { name: /^(Send the|Send to|Kill|Hold)/ });
    if (await go.count() && await go.last().isEnabled()) await go.last().click(); else await t.keys('Escape');
    await t.dialog.waitFor({ state: 'detached' }).catch(async () => { log('it stays open:', (await t.dialog.innerText()).slice(-300)); await t.keys('Escape'); });
  };
  const take = (t, shot, title) => send(t, t.button('New take…'), shot, title);
  const act = (t, n, verb, shot) => send(t, t.page.locator('.card', { hasText: new RegExp(`Take ${n}(?!\\d)`) }).getByRole('button', { name: verb }), shot);
  await a.page.getByRole('textbox', { name: 'Headline' }).click(); await a.type('Mayor on trial'); await a.editor.click(); await a.type('The jury is out after 12');
  for (const t of [a, b]) await t.button('Wire').click();
  await take(a, 'first'); await a.editor.focus(); await a.keys('Control+End'); await a.type('0 hours.'); await margins('typed on at the end of take 1');
  await act(a, 1, 'Update', 'update'); await a.editor.focus(); await a.keys('Control+End'); await a.type(' It is back.'); await margins('a new sentence in that paragraph'); await take(a, 'rest-of-a-line'); await line(a, 'The mayor is guilty of fraud.'); await take(b, 'own-headline', 'Mayor guilty & "shocked" <now>');
  await line(b, 'He will appeal.'); await line(b, 'Sentence is on Friday.'); await take(b, 'two-lines'); await margins('four takes'); await b.shot('take-page');
  await a.before('guilty'); await a.type('not '); await margins('take 3 changed'); await act(a, 3, 'Correct', 'correct'); await margins('corrected');
  await a.before('He will'); await a.type('Nobody says '); await margins('typed before take 4'); await act(a, 4, 'Update', 'update-after-prefix');
  await a.select('fraud.'); await a.type('bribery.'); await margins('last word of take 3 replaced'); await act(a, 3, 'Correct', 'correct-last-word'); await margins('corrected again');
  await a.select('appeal'); await take(a, 'overlap'); await margins('overlap');
  await act(b, 1, 'Kill', 'kill'); await margins('take 1 killed'); await act(b, 4, 'Hold', 'hold'); await margins('take 4 held');
  await a.click('bribery', 3); await a.keys('Control+x Control+Home Control+v'); await margins('take 3 moved to the top');
  await line(a, 'Court rises.'); await take(a, 'after-the-move'); 
  await line(a, 'The judge took a bribe.'); await take(a, 'wrong'); await margins('take 7'); await act(a, 7, 'Kill', 'kill-the-last'); await line(a, 'The mayor leaves.'); await margins('take 7 killed'); await take(b, 'after-a-kill');
  await a.click('rises', 3); await a.keys('Control+x Control+End Enter Control+v'); await margins('take 6 moved to the end'); await take(a, 'moved-words'); await margins('end'); await b.shot('take-end');
  for (const it of (await times.feed()).items.filter(it => it.story === story)) {
    const [n, x] = await Promise.all(['ninjs', 'newsml'].map(f => times.get(`${story}/sign-offs/${it.id}/${f}`)));
    log(it.kind, it.fields.take, n.status, n.json.altIds?.find(id => /take/.test(id.role))?.value, n.json.headlines?.[0].value, n.json.bodies?.[0].value ?? '', x.text.match(/take"[^>]*>\d+|<headline.*?<\/headline>/g));
  }
  await b.page.goto(c.nodes[1].url); await sleep(2000); await b.shot('take-list'); await browser.close();
});
