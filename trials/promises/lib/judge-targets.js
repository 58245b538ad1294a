// Judges the two times that an agency counts on in a disaster: how soon a kill is in the feed (F1), and how much a lost site costs (F2).
const { tries } = require('./judging');
const { groupBy, seconds } = require('./util');

const KILL_WITHIN_MS = 1000;
const LOSE_AT_MOST_MS = 2000;

/** The time that the editor herself wastes, on attempts that she abandons at once, does not count. */
const waitOf = ({ sent, attempts = [], listed = Infinity }) => Math.max(0, listed - (attempts.find(attempt => !attempt.isAbandoned || attempt.status !== 0)?.sent ?? sent));

/** What was saved before the site was destroyed, and is not in its restored copy, oldest first. */
function lossesOf({ began, destroyed }, { edits, views, signOffs, lists }) {
  const editsOf = groupBy(edits.filter(edit => edit.text && !edit.rejected), edit => edit.story);
  const lostEdits = views.filter(view => view.promise === 24 && view.covers === began).flatMap(({ story, text }) => {
    const [all, shown] = [editsOf.get(story) ?? [], new Set(text)];
    const deleted = new Set(all.filter(edit => edit.kind === 'delete' && edit.sent < destroyed).flatMap(edit => [...edit.text]));
    const isLost = ({ kind, text: chars }) => [...chars].some(char => (kind === 'delete' ? shown.has(char) : !shown.has(char) && !deleted.has(char)));
    return all.filter(isLost).map(edit => ({ what: `an edit to ${story}`, saved: edit.saved }));
  });
  const kept = new Set(lists.filter(list => list.covers === began).flatMap(list => list.signOffs.map(({ id }) => id)));
  const lostSignOffs = signOffs.filter(({ id }) => id && !kept.has(id)).map(entry => ({ what: `the ${entry.kind} of ${entry.story}`, saved: entry.acknowledged }));
  return [...lostEdits, ...lostSignOffs].filter(({ saved }) => saved < destroyed).map(({ what, saved }) => ({ what, age: destroyed - saved })).sort((a, b) => b.age - a.age);
}

const lostSites = ({ backups }) => backups.filter(({ destroyed, isRead }) => destroyed && isRead);

function judgeTargets(record, { check }) {
  for (const kill of record.urgentKills) {
    check('F1', waitOf(kill) <= KILL_WITHIN_MS, () => `${kill.story}: a kill that was sent ${seconds(kill.sent - kill.died)} after ${kill.down} died was in the feed after ${seconds(waitOf(kill))} (${tries(kill.attempts ?? [])})`);
  }
  for (const backup of lostSites(record)) {
    const tooOld = lossesOf(backup, record).filter(({ age }) => age > LOSE_AT_MOST_MS);
    check('F2', tooOld.length === 0, () => `the copy off site lacks ${tooOld.length} older changes, such as ${tooOld[0].what}, saved ${seconds(tooOld[0].age)} before the site was lost`);
  }
}

/** The figures behind those verdicts, as lines. */
function describeTargets(record) {
  return [
    ...(record.urgentKills.length > 0 ? [`kills without a triple: in the feed after ${record.urgentKills.map(kill => seconds(waitOf(kill))).join(', ')}`] : []),
    ...lostSites(record).map(backup => `lost site: the oldest loss was ${seconds(lossesOf(backup, record)[0]?.age ?? 0)} old, and restore vouched for all but ${seconds(backup.destroyed - backup.began)}`),
  ];
}

module.exports = { describeTargets, judgeTargets };
