// Judges restricted stories and their audit (promise 31, docs/use/access.md).
const { clip, tries } = require('./judging');
const { LEAVER, READER } = require('./removals');
const { seconds } = require('./util');

function judgeAudit({ story, how, owner, wasOpened, wasRead, audit }, check) {
  // A node that stops may lose the opening of a story that was not yet restricted.
  const due = [`change by ${owner}`, `share by ${owner}`, wasRead && `read by ${READER}`, wasOpened && how !== 'open' && `open by ${LEAVER}`];
  for (const line of due.filter(Boolean)) check(31, audit.includes(line), () => `${story}: the audit lacks the ${line}, and has ${audit}`);
  const invented = audit.filter(line => /^(share|sign-off) /.test(line) && line !== `share by ${owner}`);
  check(31, invented.length === 0, () => `${story}: the audit has a ${invented[0]}, which never happened`, 0);
}

function judgeRemovals({ removals }, { check }) {
  for (const entry of removals) {
    const { story, how, secret, acknowledged, grants, probes, searches, shown, text } = entry;
    const since = `${story}: a user (${how}, granted by ${tries(grants) || 'nobody'}) was removed at ${seconds(acknowledged)}, and`;
    for (const { node, path, status, asked } of probes.filter(probe => probe.status !== 0)) {
      check(31, status === 404 || status === 503, () => `${since} ${node} answered her ${status} for its ${path} at ${seconds(asked)}`);
    }
    for (const view of shown) check(31, !view.text.includes(secret), () => `${since} ${view.laptop} was shown later words at ${seconds(view.at)}`);
    for (const { node, stories } of searches.filter(search => search.stories)) check(31, !stories.includes(story), () => `${since} ${node} let her find it by a later word`);
    if (text === undefined) continue;
    check(31, text.includes(secret), () => `${since} it lacks its owner's later words: ${clip(text)}`, 0);
    check(31, !text.includes('intruding'), () => `${since} words that she typed after that are in it`);
    judgeAudit(entry, check);
  }
}

module.exports = { judgeRemovals };
