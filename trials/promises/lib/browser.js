// A journalist at a real Chromium, in a network namespace of its own, who works by mouse and keyboard.
// What she saw and chose is read from CodeMirror's view, which is the screen. The product's own code is never asked.
const { execFileSync } = require('node:child_process');
const fs = require('node:fs');
const { createRequire } = require('node:module');
const path = require('node:path');
const { key } = require('./atoms');
const { launchFirefox } = require('./firefox');
const { scratch } = require('./processes');
const { fact, record } = require('./record');
const { Random, now, sha256, sleep, within } = require('./util');

const ON_DISK_AFTER_MS = 250;
/** docs/use/editor.md gives 3 s for reading a colleague's change. Within half a second of that, either outcome is taken. */
const [SURELY_UNREAD_MS, SURELY_READ_MS] = [2500, 3500];
/** A click is aimed at the screen of half a second before, and that takes a moment to paint. */
const REACTION_MS = 1000;

/** Runs in the page. Notes the screen just before and just after each of the user's events, in that event's own turn. */
function observe() {
  const find = root => root.querySelector('[aria-label="Story text"]') ?? [...root.querySelectorAll('*')].map(each => each.shadowRoot && find(each.shadowRoot)).find(Boolean);
  let body;
  const view = () => (body?.isConnected ? body : (body = find(document)))?.cmTile?.view;
  const firstShown = new Map();
  const screen = () => {
    const { doc, selection: { main: { from, to } } } = view().state;
    const [before, selected, after] = [[0, from], [from, to], [to]].map(range => doc.sliceString(...range));
    const [text, at] = [before + selected + after, performance.now()];
    for (const char of text) if (!firstShown.has(char)) firstShown.set(char, at);
    return { at, text, selected, left: [...before].at(-1) ?? '', right: [...after][0] ?? '', ages: [...selected].map(char => at - firstShown.get(char)) };
  };
  let action = {};
  for (const type of ['keydown', 'beforeinput', 'input', 'mousedown', 'mouseup']) {
    addEventListener(type, () => { if (view()) action.before ??= screen(); }, true);
    addEventListener(type, event => {
      const note = () => { if (view()) action.after = { ...screen(), by: event.key ?? type }; };
      note();
      if (/Firefox/.test(navigator.userAgent)) queueMicrotask(note); // There the editor reads a key only after its event.
    });
  }
  window.check = {
    takeAction() { const taken = action; action = {}; return taken; },
    look: () => view() && { text: screen().text, says: document.querySelector('.save-state')?.textContent },
    /** A point on the screen, that share of the way through the text. */
    pointAt(share) { const { left, top, bottom } = view().coordsAtPos([...view().state.doc.toString()].slice(0, Math.round(share * [...view().state.doc.toString()].length)).join('').length); return [left, (top + bottom) / 2]; },
  };
}

/** To the desk it is a host of one laptop, so that it is cut off and compared as they are. */
class Browser {
  life = 1;
  stories = new Set();
  #count = 0;
  #unsaved = [];
  /** The screen after her own last action, and after she last moved a selection's end. */
  #aim;
  #chosen;

  static async start(desk, name, url) {
    const browser = Object.assign(new Browser(), { name, identity: name, url, node: url, place: await desk.network.place(), random: new Random(`browser/${name}`) });
    browser.laptops = new Map([[name, browser]]);
    await sleep(1200); // The kernel announces a new link up to a second late, and Chromium would take that for a change of network.
    await browser.#launch();
    desk.hosts.push(browser);
    return browser;
  }

  async #launch() {
    const { chromium } = createRequire(path.resolve('web/package.json'))('playwright-core');
    const program = process.env.FIREFOX ?? process.env.CHROMIUM ?? execFileSync('sh', ['-c', 'command -v chromium || command -v chromium-browser'], { encoding: 'utf8' }).trim();
    const executablePath = scratch(`${this.name}.sh`);
    fs.writeFileSync(executablePath, `#!/bin/sh\necho $$ >${executablePath}.pid\nexec setpriv --pdeathsig KILL ${this.place.prefix.join(' ')} ${program} "$@"\n`, { mode: 0o755 });
    this.context = process.env.FIREFOX ? await launchFirefox(executablePath, this.place, scratch(`${this.name}.profile`), { ...process.env, TMPDIR: scratch(), HOME: scratch() }) : await chromium.launchPersistentContext(scratch(`${this.name}.profile`), {
      executablePath, args: ['--ignore-certificate-errors'], viewport: { width: 1280, height: 1100 }, env: { ...process.env, TMPDIR: scratch() }, handleSIGINT: false, handleSIGTERM: false, handleSIGHUP: false,
    });
    this.context.setDefaultTimeout(30_000);
    this.context.on('weberror', error => fact(14, `the page of ${this.name}`, `threw ${error.error().stack}`, 'runs'));
    await this.context.addInitScript(observe);
    [this.page] = this.context.pages();
    this.page.on('dialog', dialog => dialog.accept());
  }

  /** Its whole process group dies at once. */
  async kill() {
    const closed = new Promise(resolve => this.context.once('close', resolve));
    process.kill(-Number(fs.readFileSync(scratch(`${this.name}.sh.pid`), 'utf8')), 'SIGKILL');
    await closed;
  }

  async crash() {
    await this.kill();
    await this.#launch();
  }

  get editor() { return this.page.getByRole('textbox', { name: 'Story text' }); }
  button(name) { return this.page.getByRole('button', { name, exact: true }); }
  look() { return this.page.evaluate(() => window.check?.look()).catch(() => undefined); }
  says(pattern, limit = 30_000) { return within(limit, async () => pattern.test((await this.look())?.says), 100); }

  /** Opens a story, and waits until the page could be loaded again with no network. */
  async open(story, token) {
    await this.page.goto(`${this.url}/stories/${story}${token ? `#token=${token}` : ''}`);
    await this.settle(story);
  }

  async settle(story) {
    if (!(await this.says(/^(Saved|Nothing written)$/))) throw new Error(`${this.name} did not open ${story}: ${JSON.stringify(await this.look())}`);
    await this.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
    Object.assign(this, { story, stories: new Set([story]) });
    await this.#putCaretAtEnd();
  }

  /** Reloads the page, or with `crash` kills the browser and starts it again. Her edits are just old enough to have to survive. */
  async restart({ crash }) {
    await sleep(ON_DISK_AFTER_MS);
    for (const edit of this.#unsaved) edit.outlived = true;
    if (crash) await this.crash();
    this.life++;
    await this.page.goto(`${this.url}/stories/${this.story}`);
    await this.editor.waitFor().catch(async () => {
      throw new Error(`${this.name} shows no story after a ${crash ? 'crash' : 'reload'}, but: ${await this.page.locator('body').innerText()}`);
    });
    await this.readyToType();
    await this.view();
  }

  /** Until it has read its storage, the page shows no text and takes none. */
  async readyToType() {
    await within(30_000, async () => (await this.look())?.text && await this.editor.getAttribute('contenteditable') === 'true', 50);
    await this.#putCaretAtEnd();
  }

  async #putCaretAtEnd() {
    await this.editor.focus();
    await this.moveCaret('Control+End');
  }

  /** Records the screen. "Saved" speaks for every edit that she had finished before. */
  async view() {
    const asked = now();
    const { text, says } = (await this.look()) ?? {};
    if (text === undefined) return {};
    record.views.push({ who: this.identity, life: this.life, story: this.story, asked, answered: now(), text });
    this.#noteSaved(says, asked);
    return { text, says };
  }

  #noteSaved(says, asked) {
    while (says === 'Saved' && this.#unsaved[0]?.replied < asked) this.#unsaved.shift().saved = now();
  }

  async try() {
    const asked = now();
    const { text, says } = (await this.look()) ?? {};
    this.#noteSaved(says, asked);
    return says === 'Saved' ? { sha256: sha256(text), unsaved: 0 } : { error: `says "${says}"` };
  }

  unsaved() { return this.#unsaved.length; }
  compareMirror() {}

  /** The page may stop an event that it `mayRefuse`, which then has no `after`. */
  async #act(input, mayRefuse = false) {
    await this.page.evaluate(() => void window.check.takeAction());
    await input();
    const action = await this.page.evaluate(() => window.check.takeAction());
    if (!action.before || !(action.after || mayRefuse)) throw new Error(`harness: the page of ${this.name} saw no event`);
    return action;
  }

  #choose({ after }) {
    this.#chosen = after.selected ? after : undefined;
    this.#aim = after;
  }

  async moveCaret(chord) { this.#choose(await this.#act(() => this.page.keyboard.press(chord))); }

  async click(share) {
    const point = await this.page.evaluate(at => window.check.pointAt(at), share);
    const action = await this.#act(() => this.page.mouse.click(...point), true);
    if (!action.after) return this.#judgeRefusedClick(action);
    this.#choose(action);
    if (!(await this.editor.evaluate(editor => editor === editor.getRootNode().activeElement))) await this.#putCaretAtEnd(); // A notice was in the way.
  }

  /** A click is refused only just after the text has changed. The page must say so, and take no key until the caret is placed again. */
  async #judgeRefusedClick({ before }) {
    const where = `${this.name}'s refused click in ${this.story} at ${Math.round(now())} ms`;
    fact('N99', `${where} follows a change`, before.text !== this.#aim.text || before.at - this.#aim.at < REACTION_MS, true);
    fact('N99', `${where} has a notice`, await this.page.getByText('click again').first().isVisible(), true);
    const tag = key();
    await this.page.keyboard.insertText(tag);
    fact('N99', `${where} lets a key in`, (await this.look()).text.includes(tag), false);
    await this.#putCaretAtEnd();
  }

  /** `what` is 'type', 'Backspace' or 'Delete'. Records what left the screen and what came, and holds both to what she had chosen. */
  async edit(what) {
    const [tag, sent] = [what === 'type' && key(), now()];
    const { before, after } = await this.#act(() => (tag ? this.page.keyboard.insertText(tag) : this.page.keyboard.press(what)));
    const note = edit => {
      record.edits.push({ laptop: this.identity, life: this.life, story: this.story, n: ++this.#count, sent, replied: now(), ...edit });
      this.#unsaved.push(record.edits.at(-1));
    };
    const [aim, chosen] = [this.#aim, this.#chosen];
    const where = `${this.name}'s ${what} in ${this.story} at ${Math.round(sent)} ms`;
    const gone = [...before.text].filter(char => !after.text.includes(char));
    const side = { Backspace: 'left', Delete: 'right' }[what];
    const beside = !side ? [] : before.at - aim.at < SURELY_UNREAD_MS ? [aim[side]] : [before[side]];
    const [may, must] = chosen ? [[...chosen.selected], [...chosen.selected].filter((_, i) => chosen.ages[i] > SURELY_READ_MS)] : [beside, []];
    const trace = () => JSON.stringify({ chosen: chosen?.selected, aim: { ...aim, text: undefined }, before: { ...before, text: undefined }, gone });
    fact(8, `${where} takes only what she chose`, gone.every(char => may.includes(char)) || trace(), true);
    if (must.length > 0) fact(8, `${where} takes all that she chose`, must.every(char => !after.text.includes(char)) || trace(), true);
    if (gone.length > 0) note({ kind: 'delete', text: gone.join('') });
    if (tag) {
      const chars = [...after.text];
      const at = chars.indexOf(tag);
      fact(11, `${where} shows at once`, at >= 0 || trace(), true);
      // After a delete her caret may rest on a deleted character, and colleagues' words can then come in before it.
      if (at >= 0 && !chosen && /input|End/.test(aim.by) && aim.left && chars.includes(aim.left)) fact(9, `${where} goes where her caret was`, chars[at - 1] === aim.left || trace(), true);
      note({ kind: 'insert', text: tag, ...(at >= 0 && { left: chars[at - 1] ?? '', right: chars[at + 1] ?? '' }) });
    }
    // A delete that does nothing may leave her selection standing.
    this.#chosen = after.selected ? chosen ?? after : undefined;
    this.#aim = after;
  }

  /** Types, selects and deletes for as long as `goesOn()`, mostly near the end, where her colleagues are too. */
  async work(goesOn, pauseMs = 150) {
    const { random } = this;
    while (goesOn()) {
      const draw = random.next();
      if (draw < 0.2) await this.#joinTheOthers();
      else if (draw < 0.26) await this.click(random.chance(0.7) ? 1 - random.next() / 10 : random.next());
      else if (draw < 0.3) await this.#replaceSome();
      else await this.edit(draw < 0.38 ? 'Backspace' : draw < 0.41 ? 'Delete' : 'type');
      if (random.chance(0.3)) await this.view();
      // After some pauses the page has time to say "Saved".
      await sleep(random.exponential(random.chance(0.1) ? 5 * pauseMs : pauseMs));
    }
  }

  /** Goes to the end, and acts a moment later, when a colleague may have changed what is there. */
  async #joinTheOthers() {
    await this.moveCaret('Control+End');
    if (this.random.chance(0.25)) return this.#replaceSome();
    await sleep(this.random.int(0, 400));
    return this.edit(this.random.pick(['type', 'Backspace', 'Delete']));
  }

  async #replaceSome() {
    const { random } = this;
    const chord = random.pick(['Shift+ArrowLeft', 'Shift+ArrowLeft', 'Shift+ArrowRight']);
    for (let left = random.int(1, 6); left > 0; left--) await this.moveCaret(chord);
    await sleep(random.int(0, 800));
    await this.edit(random.pick(['type', 'Backspace', 'Delete']));
  }
}

module.exports = { Browser, ON_DISK_AFTER_MS };
