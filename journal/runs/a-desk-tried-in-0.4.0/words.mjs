// Tries the finds in import, search and `/text` again, with their neighbours: node words.mjs
import { is, scene, until } from '../rules-tried-in-0.4.0/kit.mjs';
import { desk } from './browser.mjs';
await scene(async () => {
  const c = await desk(), ana = await c.user('ana'), run = Date.now(), plain = (value, role) => ({ contentType: 'text/plain', value, role }), html = (value, role) => ({ contentType: 'text/html', value, role });
  const bodies = [[[plain('Summary.', 'summary'), plain('Body.', 'main')], 'Body.'], [[html('<p>Summary.</p>', 'summary'), plain('Body.', 'main')], 'Body.'], [[html('<p>Summary.</p>', 'teaser'), plain('Body.')], 'Body.'],
    [[html('<p>Summary.</p>'), plain('Body.', 'main')], 'Body.'], [[plain('Summary.', 'summary')], undefined], [[plain('One.', 'main'), plain('Two.', 'main')], undefined]];
  for (const [i, [given, wanted]] of bodies.entries()) {
    const put = await ana.send('PUT', `body-${run}-${i}`, { uri: `urn:${i}`, bodies: given }), { text } = await ana.get(`body-${run}-${i}/text`);
    if (wanted) is(`the body of ${JSON.stringify(given)}`, text, wanted); else console.log(JSON.stringify(given), put.status, put.text, text);
  }
  const stories = { de: 'Die Wahl kostete 1.200 Euro und 3,5 Tage.', fr: 'Le vote a coûté 1 200 euros et 2\u202f400 heures.', en: 'The vote cost 1.200 tonnes.' };
  for (const [language, text] of Object.entries(stories)) await ana.must('PUT', `${language}-${run}`, { uri: 'urn:x', language, bodies: [plain(text)] });
  const found = async q => (await ana.get(`/api/stories?q=${encodeURIComponent(q)}`)).json.stories.map(it => it.id).filter(id => /^..-/.test(id) && id.endsWith(run)).map(id => id.slice(0, 2)).sort();
  await until(async () => (await found('vote')).length === 2 && (await found('Wahl')).length === 1);
  for (const [q, wanted] of [['1200', ['de', 'fr']], ['2400', ['fr']], ['35', []], ['1.200', ['de', 'en']], ['„Wahl kostete“', ['de']], ['„kostete Wahl“', []], ['« vote a coûté »', ['fr']], ['«coûté vote»', []], ['»kostete Wahl«', []]]) is(`a search for ${q}`, await found(q), wanted);
  for (const [i, source] of ['<newsItem xmlns="http://iptc.org/std/nar/2006-10-01/" guid="x"></newsItem>', '<!-- An example -->\n<newsItem guid="x"></newsItem>'].entries()) is(`/text refuses ${source}`, (await ana.send('PUT', `xml-${run}-${i}/text`, source)).status, 400);
  is('/text takes words that begin with a bracket', (await ana.send('PUT', `words-${run}/text`, '<5% of voters came.')).status, 200);
});
