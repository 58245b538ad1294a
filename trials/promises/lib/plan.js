// Which rounds a run has, and in what order. With SHARE=K/N, N runs of one seed have every round once between them.
const { Random, range } = require('./util');
const { MACHINES } = require('./volume');

const FAULTS = process.env.FAULTS?.split(',');
const [SHARE, SHARES] = (process.env.SHARE ?? '1/1').split('/').map(Number);
if (!range(SHARES).includes(SHARE - 1)) throw new Error(`SHARE is ${process.env.SHARE}, and should be such as 1/2 or 2/2`);

/** The large pastes come last on the desk, so that no other round has to copy them. `rebuild` and `erasure` have clusters of their own. */
const LAST = MACHINES ? ['power+rack-loss', 'power+site-lost', 'power+blackout'] : ['rack-loss', 'site-lost', 'blackout', 'large-pastes', 'rebuild', 'erasure'];
const WITH_BROWSERS = ['browsers+mixed', 'browsers+lone-witness', 'browsers+upgrade'];
const WITH_MACHINES = ['full-disk', 'full-disks', 'device-witness', 'rolling-reboot', 'flicker', 'flickering-refill', 'all-suspended', 'lossy', 'resets', 'bridge', 'flapping', 'late-items',
  'laptops-asleep', 'laptops-full', 'blackout-one-dead', 'blackout-one-empty', 'reboot-beside-dead', 'reboot-beside-refill',
  ...['kill', 'pause', 'mixed', 'mixed', 'lone-witness', 'two-homes-down', 'one-stays-down', 'dead-node', 'laptops-killed', 'crossed-sign-offs', 'forgery', 'abandoned-puts', 'half-paste', 'urgent-kills'].map(name => `power+${name}`)];

const shareOf = names => names.filter((_, i) => i % SHARES === SHARE - 1);
const isOnTheDesk = name => !['rebuild', 'erasure'].includes(name);

/** Every fault once and `mixed` three times, in the seed's order. ROUNDS cuts that short, or repeats it. */
function middleOf(all) {
  const random = new Random('plan');
  if (MACHINES) return random.shuffle(WITH_MACHINES);
  const fixed = ['warm-up', 'calm', ...LAST.filter(isOnTheDesk)];
  const middle = [...Object.keys(all).filter(name => all[name].needs !== false && ![...fixed, 'upgrade'].includes(name)), 'mixed', 'mixed', ...WITH_BROWSERS];
  const count = Math.max(0, Number(process.env.ROUNDS ?? middle.length + fixed.length) - fixed.length);
  return range(Math.ceil(count / middle.length)).flatMap(() => random.shuffle(middle)).slice(0, count);
}

/** The `names` of the desk's rounds, and how many more are `elsewhere`, in other shares. */
function plan(all) {
  if (FAULTS) return { names: FAULTS.filter(isOnTheDesk), elsewhere: 0 };
  const middle = middleOf(all);
  return { names: ['warm-up', ...shareOf(middle), 'calm', ...shareOf(LAST).filter(isOnTheDesk)], elsewhere: middle.length - shareOf(middle).length };
}

const HAS_DESK = !FAULTS || FAULTS.some(isOnTheDesk);
const [HAS_REBUILD, HAS_ERASURE] = ['rebuild', 'erasure'].map(name => (FAULTS ?? shareOf(LAST)).includes(name));

module.exports = { HAS_DESK, HAS_ERASURE, HAS_REBUILD, plan };
