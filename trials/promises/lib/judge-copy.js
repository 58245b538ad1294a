// Judges the copy desk's work: formatting, suggestions and offline copies (promises 33 to 35).
const { escaped } = require('./formatting');
const { clip, tries } = require('./judging');
const { seconds } = require('./util');

/** All the markup that docs/integrate/formatting.md allows. */
const MARKUP = /<\/?(p|h2|ul|ol|li|table|tbody|tr|td|strong|em|sup)>|<a href="(https?|mailto|tel):[^"<>]*">|<\/a>/g;
const [MINUTE_MS, DAY_MS] = [60_000, 86_400_000];
/** A copy that is up to date can lack what is still on its way, for which promise 7 allows this long. */
const ON_ITS_WAY_MS = 5000;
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

/** When the minute began that a page's "Copy from 3:07 PM" names, on the day that puts it nearest to when that was read. */
function minuteOf({ says, at }, epoch) {
  const [, hour, minute, half] = /Copy from.*?(\d+):(\d\d)\s?([AP]M)?/.exec(says) ?? [];
  const named = new Date(epoch + at).setHours(half ? hour % 12 + (half === 'PM' ? 12 : 0) : Number(hour), Number(minute), 0, 0) - epoch;
  return named - Math.round((named - at) / DAY_MS) * DAY_MS;
}

function judgeOfflineCopies({ offlineCopies, about: [{ epoch }] }, { check }) {
  for (const { story, why, draft, words, wanted, unplugged, claim, offlineClaim, shown, typed, afterCrash, last } of offlineCopies) {
    const where = `${story} (${why}):`;
    if (why === 'restricted') {
      check(35, shown === '', () => `${where} it was fetched, though she never opened it`);
      continue;
    }
    check(35, shown !== '', () => `${where} it is blank offline, and the list said ${clip(claim.says)}`);
    if (shown === '') continue;
    const whole = draft + words.map(({ word }) => word).join('');
    const lacked = words.find(({ word }) => !shown.includes(word));
    check(35, shown === (lacked ? whole.slice(0, whole.indexOf(lacked.word)) : whole), () => `${where} offline it reads ${clip(shown)}, which it never did`);
    check(35, !(lacked?.saved < wanted), () => `${where} its copy lacks a word that was saved ${seconds(wanted - lacked.saved)} before it was asked for`);
    for (const { says, at } of [claim, offlineClaim]) {
      const minute = minuteOf({ says, at }, epoch);
      check(35, minute < unplugged && !(lacked?.saved < minute - ON_ITS_WAY_MS), () => `${where} the page says ${clip(says)}, and the copy is not that new`);
      check(35, minute + MINUTE_MS > wanted, () => `${where} the page says ${clip(says)}, and the copy is not that old`);
    }
    check(35, afterCrash === shown + typed, () => `${where} after her edit and a crash it reads ${clip(afterCrash)}`);
    check(35, last.includes(typed) && last.replace(typed, '') === whole, () => `${where} after she came back the nodes have ${clip(last)}`);
  }
}

module.exports = { judgeFormats, judgeOfflineCopies, judgeSuggestions };
