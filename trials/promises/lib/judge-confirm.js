// Judges what members and customers got between a loss and its `confirm`, and afterwards (confirm.js).
const { isStop } = require('./judge-wire');

function judgeConfirmations({ confirmations }, { check }) {
  for (const { label, reads, given } of confirmations) {
    for (const { phase, story, user, how, isAdmin, isShown } of reads) {
      check('N81', isShown === (Boolean(isAdmin) || phase === 'after'), () => `${label}: ${phase} confirm, ${story} was ${isShown ? 'shown' : 'refused'} to ${user}, by ${how}`);
    }
    const before = given.filter(({ phase }) => phase === 'before');
    for (const item of before) {
      check('N82', !item.hasWords && (item.how !== 'listed' || isStop(item)), () => `${label}: before confirm, the words ${item.id} were ${item.how} to ${item.who}`);
    }
    // The newcomer read the feed once it was confirmed. One who had polled all along may lack none of that.
    const hadOf = items => new Set(items.filter(({ who, how }) => who === 'unrecorded' && how === 'listed').map(({ id }) => id));
    const [hadBefore, had] = [hadOf(before), hadOf(given)];
    for (const item of given.filter(({ who }) => who === 'newcomer')) {
      if (isStop(item)) check('N82', hadBefore.has(item.id), () => `${label}: the ${item.kind} ${item.id} waited for confirm`);
      else check('N82', had.has(item.id), () => `${label}: the ${item.kind} ${item.id} never came to a customer who had polled before confirm`);
    }
  }
}

module.exports = { judgeConfirmations };
