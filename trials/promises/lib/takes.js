// Two editors send a live story in takes, often the same one at once, and then correct, hold and kill them (promises N85 and N86).
const { each, range } = require('./util');

/** The code points of a proof's last line. */
function lastLine({ text }) {
  const chars = [...text];
  return [chars.lastIndexOf('\n', chars.length - 2) + 1, chars.length];
}

async function runLiveStory(story, editor, rival) {
  const { desk, laptop, random } = editor;
  const ownHeadline = () => (random.chance(0.5) ? `Title ${random.int(0, 1e6)}` : undefined);
  await laptop.open(story);
  const takes = [];
  for (const _ of range(3)) {
    if (!desk.running) break;
    const [proof, after] = [await editor.draft(story), takes.length];
    const sent = await each(random.chance(0.6) ? [editor, rival] : [rival], signer => {
      const headline = ownHeadline();
      return signer.signOff(story, 'release', undefined, proof, undefined, { range: lastLine(proof), take: { after, headline }, headline });
    });
    takes.push(...sent.filter(Boolean));
  }
  for (let last of random.shuffle(takes).slice(0, 2)) {
    for (const kind of [random.pick(['update', 'correction']), random.pick(['hold', 'kill'])]) {
      const [proof, given] = [await editor.draft(story, kind), random.pick([undefined, undefined, '', ownHeadline()])];
      const more = proof && { range: lastLine(proof), take: given === undefined ? undefined : { headline: given }, headline: given ?? last.ownHeadline };
      last = (await rival.signOff(story, kind, last, proof, undefined, more)) ?? last;
    }
  }
  await laptop.close(story);
}

function startTakes(desk) {
  desk.keepDoing(6000, i => runLiveStory(`live-takes-${i}`, desk.editors[i % 4], desk.editors[(i + 1) % 4]));
}

module.exports = { startTakes };
