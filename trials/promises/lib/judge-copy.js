// Judges the copy desk's work: formatting and suggestions (promises 33 and 34).
const { escaped } = require('./formatting');
const { clip, tries } = require('./judging');
const { seconds } = require('./util');

/** All the markup that docs/formatting.md allows. */
const MARKUP = /<\/?(p|h2|ul|ol|li|table|tbody|tr|td|strong|em|sup)>|<a href="(https?|mailto|tel):[^"<>]*">|<\/a>/g;
const unbroken = text => text.replace(/[\n\t]/g, '');

function judgeFormats({ formats }, { check }) {
  for (const { story, at, text, ownLines, copies: [{ who, html }, ...others], signed } of formats) {
    const where = `${story} at ${seconds(at)}:`;
    for (const other of others) check(33, other.html === html, () => `${where} the HTML of ${other.who} differs from that of ${who}: ${JSON.stringify([other.html, html])}`);
    const lines = html.split('\n');
    ownLines.forEach((line, i) => check(33, lines[i] === line, () => `${where} a line that was formatted as ${line} is ${lines[i]}`));
    check(33, unbroken(html.replace(MARKUP, '')) === unbroken(escaped(text)), () => `${where} the HTML has more or less than the text and the allowed tags: ${JSON.stringify(html)}`);
    for (const sent of signed) check(33, sent === html, () => `${where} a customer got other HTML than was approved: ${JSON.stringify([sent, html])}`);
  }
}

function judgeSuggestions({ suggestions }, { check }) {
  for (const { story, at, acceptances, stale, texts: { before, after, last = after }, due } of suggestions) {
    const where = `${story} at ${seconds(at)}:`;
    check(34, before === due.before, () => `${where} before any acceptance it read ${clip(before)}`);
    for (const { status, attempts } of acceptances) check(34, status === 200, () => `${where} an acceptance got ${status} (${tries(attempts)}) ${attempts.find(each => each.status === status)?.detail}`);
    check(34, stale.status === 409, () => `${where} accepting a suggestion whose passage had changed got ${stale.status} (${tries(stale.attempts)})`);
    for (const text of new Set([after, last])) check(34, text === due.after, () => `${where} after three acceptances it read ${clip(text)}`);
  }
}

module.exports = { judgeFormats, judgeSuggestions };
