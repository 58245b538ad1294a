// With FIREFOX set, the rounds `browsers+FAULT` use that program. This gives browser.js the little that it asks of Playwright there.
const { createRequire } = require('node:module');
const net = require('node:net');
const path = require('node:path');
const { start } = require('./processes');

const EDITOR = 'pierce/[aria-label="Story text"]';
/** By default Firefox types a character beyond the BMP in two halves, which the editor drops. */
const WHOLE_KEYS = { 'dom.event.keypress.dispatch_once_per_surrogate_pair': true };

/** Gives a port of this loopback that leads to the same port of that place's, where Firefox takes its orders. No cut touches it. */
async function relay(place) {
  const server = net.createServer(socket => {
    const script = `const far = net.connect(${server.address().port}, '127.0.0.1').setNoDelay().on('close', () => process.exit()); process.stdin.pipe(far).pipe(process.stdout)`;
    const child = start([...place.prefix, process.execPath, '-e', script], { log: 'relays', stdin: 'pipe', stdout: 'pipe' });
    socket.setNoDelay().on('error', () => {}).pipe(child.stdin);
    child.stdout.pipe(socket);
  });
  await new Promise(resolve => server.listen(0, '127.0.0.1', resolve));
  return server.address().port;
}

async function launchFirefox(executablePath, place, userDataDir, env) {
  const { launch } = createRequire(path.resolve('web/package.json'))('puppeteer-core');
  const browser = await launch({ browser: 'firefox', executablePath, userDataDir, env, debuggingPort: await relay(place), extraPrefsFirefox: WHOLE_KEYS, acceptInsecureCerts: true, defaultViewport: { width: 1280, height: 1100 }, handleSIGINT: false, handleSIGTERM: false, handleSIGHUP: false });
  const page = await browser.newPage();
  const editor = () => page.waitForSelector(EDITOR);
  const adapted = {
    on: (...args) => page.on(...args),
    goto: url => page.goto(url),
    evaluate: (...args) => page.evaluate(...args),
    mouse: page.mouse,
    keyboard: {
      insertText: text => page.keyboard.type(text),
      async press(chord) {
        for (const key of chord.split('+')) await page.keyboard.down(key);
        for (const key of chord.split('+').reverse()) await page.keyboard.up(key);
      },
    },
    locator: () => ({ innerText: () => page.evaluate(() => document.body.innerText) }),
    getByRole: () => ({
      waitFor: editor,
      focus: async () => (await editor()).focus(),
      evaluate: async work => (await editor()).evaluate(work),
      getAttribute: async name => (await editor()).evaluate((element, it) => element.getAttribute(it), name),
    }),
  };
  return {
    setDefaultTimeout: ms => page.setDefaultTimeout(ms),
    // Firefox reports a WebSocket or a request on a cut line as an error of the page.
    on: (_, listener) => page.on('pageerror', error => /connection.* wss?:|CORS request did not succeed/.test(String(error)) || listener({ error: () => error })),
    once: (_, listener) => browser.process().once('exit', listener),
    addInitScript: script => page.evaluateOnNewDocument(script),
    pages: () => [adapted],
  };
}

module.exports = { launchFirefox };
