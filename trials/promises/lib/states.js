// A round in which stories are handed in, spiked, brought back and commented on, while a home loses its disk (promises 29 and 30).
const { annotation, author, bytes, hex, offerUntilAnswered, subscribe } = require('./handmade');
const { startLaptops } = require('./laptops');
const { fact, record } = require('./record');
const { stubbornly } = require('./scripts');
const { Random, now, range, sha256, sleep, within } = require('./util');

/** What is done to a story, and the state that it must then have. */
const SCENES = [
  [['hand in'], 'ready'],
  [['spike'], 'spiked'],
  [['spike', 'hand in'], 'spiked'],
  [['hand in', 'spike', 'unspike'], 'ready'],
  [['spike', 'spike', 'unspike'], 'spiked'], // Only the first spike is lifted.
  [['reporter spikes'], 'draft'],
  [['spike', 'reporter unspikes'], 'spiked'],
];
const lettersOf = number => [...String(number)].map(digit => 'bcfhjkmpvw'[digit]).join('');

function states(desk) {
  const { cluster } = desk;
  const random = new Random('states');
  let nonces = 0;

  /** Offers an annotation to any nodes until one has saved it or refused it. Gives its nonce if it was saved. */
  async function annotate(story, { user, token }, body, privileged, patience = 60_000) {
    const nonce = ++nonces;
    const batch = annotation(author(user, nonce), body, privileged);
    return await offerUntilAnswered(desk, random, { token, story, nonce, batch }, patience) ? nonce : undefined;
  }

  async function play(entry, steps, { editor, reporter, laptop }) {
    const { story } = entry;
    await laptop.open(story);
    await laptop.type(story, `About ${entry.word}.`);
    await laptop.saved(story);
    await sleep(random.int(0, 3000));
    const spikes = [];
    for (const step of steps) {
      if (step === 'hand in') await laptop.field(story, 'state', 'ready').then(() => laptop.saved(story));
      if (step === 'hand in') continue;
      const isEditor = !step.startsWith('reporter');
      const body = /unspike/.test(step) ? `unspike ${hex(spikes[0] ?? 0)}:0:${editor.user}` : 'spike';
      spikes.push(await annotate(story, isEditor ? editor : reporter, body, true, isEditor ? undefined : 8000));
      fact(29, `${story}: "${step}" is saved`, spikes.at(-1) !== undefined, isEditor);
    }
    const comment = JSON.stringify({ comment: 'start', at: Date.now(), text: `Is ${entry.secret} sure?` });
    entry.comment = await annotate(story, reporter, comment, false);
    fact(30, `${story}: a comment is saved`, entry.comment !== undefined, true);
    fact(30, `${story}: a reporter's comment in an editor's name is saved`, (await annotate(story, { ...reporter, user: editor.user }, comment, false, 4000)) !== undefined, false);
    await laptop.type(story, ' More.', { at: -1 });
    fact(29, `${story}: an edit after "${steps}" is saved`, await laptop.saved(story, 60_000), true);
    await laptop.close(story);
  }

  /** Asks one node for all that it shows of a story. */
  async function look(entry, node, { editor, reporter }) {
    const listed = async query => {
      let answer;
      await within(20_000, async () => (answer = await node.http(`/api/stories?${query}`, { token: editor.token })).status === 200 && !answer.json.partial, 300);
      return answer.status === 200 && !answer.json.partial ? answer.json.stories.map(card => card.state) : undefined;
    };
    const link = await subscribe(node.url, cluster.ca, reporter.token, entry.story, bytes(1, author(reporter.user, entry.comment ?? 0), 1));
    link.close();
    entry.looks.push({ node: node.name, unasked: await listed(`q=${entry.word}`), asked: await listed(`q=${entry.word}&state=${entry.state}`),
      byComment: await listed(`q=${entry.secret}&state=${entry.state}`), hasComment: link.live && link.saved.has(entry.comment) });
  }

  /** What a customer gets of the whole story. */
  async function release(entry, { editor: { user, token } }) {
    const [node] = cluster.nodes;
    const { version, text, fields } = (await node.insist(`/api/stories/${entry.story}/proof`)).json;
    const signOff = { story: entry.story, kind: 'release', reason: `${user} ${entry.story}`, by: user, text, fields, attempts: [], sent: now() };
    record.signOffs.push(signOff);
    const body = JSON.stringify({ kind: 'release', signedAt: new Date().toISOString(), reason: signOff.reason, words: { version, from: 0, to: text.length, sha256: sha256(text) } });
    const answer = await stubbornly(desk, random, `/api/stories/${entry.story}/sign-offs`, { method: 'POST', token, headers: { 'content-type': 'application/json' }, body }, signOff.attempts);
    if (answer.status !== 200) return void (signOff.refused = `${answer.status} ${answer.text}`);
    Object.assign(signOff, { id: answer.json.id, acknowledged: answer.answered, answer: answer.json });
    entry.published = text + answer.text + (await node.insist(`/api/stories/${entry.story}/sign-offs/${signOff.id}/ninjs`)).text;
  }

  return {
    'states-and-comments': { async prepare() {
      const name = `states${record.rounds.length}-`;
      const [[editor], [reporter], [laptop]] = await Promise.all([cluster.tokens([`${name}editor`]), cluster.tokens([`${name}reporter`], 'reporter'), startLaptops(`${name}writer`, 1, [desk.side], { side: true })]);
      this.people = { editor: { user: `${name}editor`, token: editor }, reporter: { user: `${name}reporter`, token: reporter }, laptop };
    }, async run() {
      const { people } = this;
      const [node] = (desk.harmed = [random.pick(await cluster.homesOf('hot'))]);
      const entries = [];
      await Promise.all([sleep(2000).then(() => node.kill()).then(() => node.wipe()).then(() => node.start()), ...range(2 * SCENES.length).map(i => {
        const [steps, state] = SCENES[i % SCENES.length];
        const number = 100 * record.rounds.length + i;
        entries.push({ story: `stated-${number}`, word: `zs${lettersOf(number)}k`, secret: `zc${lettersOf(number)}k`, state, looks: [] });
        return play(entries.at(-1), steps, people);
      })]);
      return { others: entries.map(entry => entry.story), async afterwards() {
        await sleep(3000);
        await Promise.all(cluster.nodes.map(async each => { for (const entry of entries) await look(entry, each, people); }));
        await Promise.all(entries.map(entry => release(entry, people)));
        record.states.push(...entries);
        await people.laptop.stop();
      } };
    } },
  };
}

module.exports = { states };
