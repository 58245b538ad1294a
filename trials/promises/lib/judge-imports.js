// Judges imports and exports (imports.js).
const { callsOf, differ, isAnswer, told } = require('./judging');
const { groupBy } = require('./util');

function judgeImports(record, { check }) {
  const exportsOf = groupBy(callsOf(record, 'export').filter(isAnswer), read => read.story);
  for (const [story, imports] of groupBy(callsOf(record, 'import'), call => call.story)) {
    const made = imports.filter(({ status }) => [200, 201].includes(status));
    const mayBeMade = made.length > 0 ? made : imports.filter(call => !isAnswer(call));
    check('N87', made.length <= 1 && mayBeMade.length > 0, () => `${made.length} imports made ${story}: ${imports.map(told).join('; ')}`);
    for (const call of imports.filter(isAnswer)) {
      check('N87', [201, 412, ...(call.attempts.length > 1 ? [200] : [])].includes(call.status), () => `${told(call)}, which no import may get`, 0);
    }
    for (const read of exportsOf.get(story) ?? []) {
      if (read.status === 200) check('N87', mayBeMade.some(({ expected }) => !differ(read.got, expected)), () => `${told(read)}, which is not the whole of the import that was made`);
      else check('N87', read.status === 404 && !made.some(({ answered }) => answered < read.asked), () => `${told(read)}, though it had been imported`);
    }
  }
  for (const read of callsOf(record, 'export-of-copy').filter(isAnswer)) {
    check('N88', read.status === 200 && !differ(read.got, read.expected), () => `${told(read)}, which is not the story that was exported`);
  }
}

module.exports = { judgeImports };
