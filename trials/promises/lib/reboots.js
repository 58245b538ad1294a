// A power cut that costs one machine or one disk must not stop the desk, with no operator (promises 12 and 14). These rounds need MACHINES.
const { startLaptops } = require('./laptops');
const { fact, record } = require('./record');
const { Random, each, now, seconds, sleep } = require('./util');

const SAVE_WITHIN_MS = 5000;
const PATIENCE_MS = 15_000;

function reboots(desk) {
  const { cluster } = desk;
  const random = new Random('reboots');
  const others = node => cluster.nodes.filter(other => other !== node);
  const reboot = node => node.kill().then(() => node.start());

  /**
   * `harm` gets two homes of one story, and returns once the nodes that come back listen. It gives the node that stays dead, if any.
   * A new key in each live story must then be saved, and the story read, within five seconds. Only then does the dead node return.
   */
  const round = (name, harm) => ({ [name]: { async prepare() {
    [this.laptop] = await startLaptops(`prober${record.rounds.length}-`, 1, [desk.side], { side: true });
    const homes = await cluster.homesOf('hot');
    const { name: user } = this.laptop;
    this.stories = [...await cluster.storiesAt(`${user}-here`, 8, its => its.every(node => homes.includes(node))), ...await cluster.storiesAt(`${user}-any`, 8, () => true)];
    await each(this.stories, async story => { await this.laptop.open(story); await this.laptop.type(story, 'before '); await this.laptop.saved(story); });
  }, async run() {
    const { laptop, stories } = this;
    const label = `${record.rounds.length + 1} ${name}`;
    cluster.atThePlug = true;
    const dead = await harm(...(desk.harmed = random.shuffle(await cluster.homesOf('hot')).slice(1)));
    const listening = now();
    const inTime = time => time - listening <= SAVE_WITHIN_MS || `after ${seconds((time ?? Infinity) - listening)}`;
    const times = await Promise.all([...stories.map(async story => {
      const edit = await laptop.type(story, 'after ');
      await laptop.saved(story, PATIENCE_MS);
      fact(14, `${label}: a key in ${story} is saved within 5 s of the nodes listening`, inTime(edit.saved), true);
      return edit.saved ?? Infinity;
    }), ...['hot', ...desk.pool].map(async story => {
      const { status, answered } = await desk.read(random.pick(others(dead)), story, 'text', { patience: PATIENCE_MS });
      fact(14, `${label}: ${story} is read within 5 s of the nodes listening`, inTime([200, 404].includes(status) ? answered : undefined), true);
      return answered;
    })]);
    console.log(`          all was saved and read ${seconds(Math.max(...times) - listening)} after the nodes listened`);
    await dead?.start();
    cluster.atThePlug = false;
    return { others: stories, afterwards: () => laptop.stop() };
  } } });

  return {
    ...round('blackout-one-dead', async dead => {
      await each(cluster.nodes, node => node.kill());
      await each(others(dead), node => node.start());
      return dead;
    }),
    ...round('blackout-one-empty', async empty => {
      await each(cluster.nodes, node => node.kill());
      await empty.wipe();
      await cluster.startAll();
    }),
    ...round('reboot-beside-dead', async (dead, fellow) => {
      await dead.kill();
      await sleep(random.int(500, 7000));
      await reboot(fellow);
      return dead;
    }),
    ...round('reboot-beside-refill', async (empty, fellow) => {
      await empty.kill();
      await empty.wipe();
      await empty.start();
      await sleep(random.int(0, 2000));
      await reboot(fellow);
    }),
  };
}

module.exports = { reboots };
