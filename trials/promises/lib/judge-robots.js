// Judges the robots that share a story (robots.js).
const { callsOf, isAnswer, told } = require('./judging');
const { groupBy } = require('./util');

/** A write with no answer is cancelled after 30 s. */
const LANDS_WITHIN_MS = 32_000;
const linesOf = ({ status, got }) => (status === 200 ? got.split('\n').slice(0, -1) : []);
const cellsOf = ({ got }) => got.match(/[abc]=[^;]*/g) ?? [];
const byStory = calls => groupBy(calls, call => call.story);

function judgeLines(record, check) {
  const putsOf = byStory(callsOf(record, 'put'));
  const isBehind = ({ story, asked }, lines) => putsOf.get(story)?.some(put => put.status === 200 && put.answered < asked && put.index >= lines);
  for (const [story, reads] of byStory(callsOf(record, 'lines').filter(isAnswer))) {
    const puts = putsOf.get(story) ?? [];
    const longest = reads.map(linesOf).reduce((a, b) => (b.length > a.length ? b : a));
    for (const read of reads) {
      const { length } = linesOf(read);
      check('N37', read.status === 404 || (length > 0 && read.got === `${longest.slice(0, length).join('\n')}\n`), () => `${told(read)}, which is not the whole of a PUT`);
      check(21, !isBehind(read, length) && !reads.some(other => other.answered < read.asked && linesOf(other).length > length), () => `${told(read)}, which lacks a line that was saved or read`);
      if (read.status === 200) check('D2', reads.every(other => other.status !== 200 || (other.got === read.got) === (other.etag === read.etag)), () => `${told(read)}, and its tag does not go with its text`);
    }
    for (const [i, word] of longest.entries()) check('N34', puts.some(put => put.word === word && put.index === i), () => `${story} has ${word} in line ${i}, where no PUT had it`);
    for (const put of reads.some(read => read.isLast) ? puts : []) {
      const there = longest[put.index];
      const hasLanded = there === put.word;
      const hasRival = !hasLanded && puts.some(other => other.word === there && other.sent < put.answered);
      if (isAnswer(put)) check(21, put.status === 200 ? hasLanded : put.status === 412 && hasRival, () => `${told(put)} for ${put.word}, and its line has ${there}`);
      else if (hasLanded) check('N34', !reads.some(read => read.asked > put.asked + LANDS_WITHIN_MS && linesOf(read).length <= put.index), () => `${told(put)}, and it landed over 30 s later`);
    }
  }
  for (const read of callsOf(record, 'lines-if-changed').filter(isAnswer)) {
    check('N33', read.status === 304 ? !isBehind(read, read.index) : linesOf(read).length > read.index, () => `${told(read)}, with the tag of ${read.index} lines in If-None-Match`);
  }
  for (const put of callsOf(record, 'repeated-put').filter(isAnswer)) check('N34', put.status === 200 && !put.got.changed, () => `${told(put)} for a repeat of its latest write`);
}

function judgeRows(record, check) {
  const patchesOf = byStory(callsOf(record, 'patch'));
  for (const [story, reads] of byStory(callsOf(record, 'rows').filter(isAnswer))) {
    const patches = patchesOf.get(story) ?? [];
    const origins = new Map(patches.flatMap(patch => patch.rows.map(({ row, value, old }) => [`${row}=${value}`, { patch, before: `${row}=${old}` }])));
    const historyOf = cell => (origins.has(cell) ? [origins.get(cell).patch, ...historyOf(origins.get(cell).before)] : []);
    /** A PATCH is there once for each row in which it was made. */
    const madeIn = new Map(reads.map(read => [read, cellsOf(read).flatMap(historyOf)]));
    for (const [read, made] of madeIn) {
      const isExact = /^𝒳*\|a=[^;]+;b=[^;]+;c=[^;]+;$/u.test(read.got) && cellsOf(read).every(cell => origins.has(cell) || cell === `${cell[0]}=${cell[0]}0`);
      check('N36', isExact && made.every(patch => made.filter(other => other === patch).length === patch.rows.length), () => `${told(read)}, which no whole PATCHes give`);
      const belied = patches.filter(isAnswer).find(patch => (patch.status === 200 ? patch.answered < read.asked && !made.includes(patch) : patch.status !== 412 || made.includes(patch)));
      check('N36', !belied, () => `${told(read)}, though ${told(belied)}`, 0);
      check(21, !reads.some(other => other.answered < read.asked && madeIn.get(other).length > made.length), () => `${told(read)}, which lacks a PATCH that was read`);
      for (const patch of read.isLast ? patches.filter(({ status }) => status === 412) : []) {
        const isCause = other => other.rows.some(({ row, old }) => patch.rows.some(own => own.row === row && own.old === old)) || (other.user === patch.user && !isAnswer(other));
        check('N36', made.some(other => other.sent < patch.answered && isCause(other)), () => `${told(patch)} with no cause`);
      }
    }
  }
}

/** Of the PATCHes with one tag just one wins, and a loser is never seen. */
function judgeRivalFields(record, check) {
  const readsOf = byStory(callsOf(record, 'fields').filter(({ status }) => status === 200));
  for (const [story, writes] of byStory(callsOf(record, 'set-fields'))) {
    for (const write of writes.filter(isAnswer)) {
      const rivals = writes.filter(other => other !== write && other.tag === write.tag);
      if (write.status === 200) check('N39', !rivals.some(({ status }) => status === 200), () => `${told(write)}, and so did another PATCH with its tag`);
      if (write.status === 200) continue;
      check('N39', write.status === 412 && rivals.some(other => other.status !== 412 && other.sent < write.answered), () => `${told(write)} with no cause`);
      const [[field, value]] = Object.entries(write.fields);
      check('N39', !readsOf.get(story).some(read => read.got[field] === value), () => `${told(write)}, and its ${field} was read all the same`, 0);
    }
  }
}

function judgeFields(record, check) {
  for (const calls of byStory([...callsOf(record, 'fields').filter(isAnswer), ...callsOf(record, 'set-fields').filter(({ status }) => status === 200)]).values()) {
    for (const call of calls) {
      const { status, got, fields = {} } = call;
      const isWhole = status === 200 && got.slug === got.byline && got.slug === got.dateline && `${got.subjects}` === (got.slug && `2${got.slug.padStart(7, '0')}`) && got.desk === '';
      check('N39', isWhole && Object.entries(fields).every(([field, value]) => `${got[field]}` === `${value}`), () => `${told(call)}, which is not what one PATCH set`);
      const isNewer = other => other.answered < call.asked && ['slug', 'assignee'].some(field => Number(other.got[field]) > Number(got[field]));
      check(20, !calls.some(isNewer), () => `${told(call)}, so a field has gone back`);
    }
  }
}

function judgeRobots(record, { check }) {
  for (const judge of [judgeLines, judgeRows, judgeFields, judgeRivalFields]) judge(record, check);
}

module.exports = { judgeRobots };
