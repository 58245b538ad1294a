// Chromium, as a journalist uses it: a real pointer, real keys and the real clipboard.
import { once } from 'node:events';
import fs from 'node:fs';
import { createRequire } from 'node:module';
import net from 'node:net';
import { Cluster, sleep, until } from '../rules-tried-in-0.4.0/kit.mjs';
const { chromium } = createRequire(new URL('../../../web/', import.meta.url))('playwright-core');
export const launch = () => chromium.launch({ executablePath: process.env.CHROMIUM ?? '/usr/bin/chromium' });
/** New nodes, or those that `quillhouse up --dir $DESK` is running. */
export async function desk() {
  if (process.env.DESK) return Object.assign(new Cluster(), { dir: process.env.DESK, tokens: {}, ...JSON.parse(fs.readFileSync(`${process.env.DESK}/cluster.json`)) });
  const c = await Cluster.init('desk'); await c.start(); await c.whole(); return c;
}
/** A SOCKS proxy that reaches only the cluster's nodes, and can be cut as by a tunnel. */
async function line(c) {
  const ports = c.nodes.map(n => +new URL(n.url).port), open = new Set(), it = { down: false };
  const track = s => { open.add(s); s.setNoDelay(); return s.on('error', () => {}).on('close', () => open.delete(s)); };
  const server = net.createServer(async s => { try {
    track(s); await once(s, 'data'); s.write(Uint8Array.of(5, 0)); const [r] = await once(s, 'data'), port = r.readUInt16BE(r.length - 2);
    if (it.down || !r.includes('127.0.0.1') || !ports.includes(port)) return s.destroy();
    const n = track(net.connect(port, '127.0.0.1')); await once(n, 'connect'); s.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
    s.pipe(n).pipe(s); n.on('close', () => s.destroy()); s.on('close', () => n.destroy());
  } catch { s.destroy(); } });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return Object.assign(it, { proxy: { server: `socks5://127.0.0.1:${server.address().port}`, bypass: '<-loopback>' }, cut() { it.down = true; open.forEach(s => s.destroy()); }, close() { it.cut(); server.close(); } });
}
export class Tab {
  errors = [];
  static async open(browser, user, path, viewport = { width: 1366, height: 657 }, node = 0) {
    const t = new Tab(); t.line = await line(user.c); t.user = user;
    t.context = await browser.newContext({ viewport, proxy: t.line.proxy, permissions: ['clipboard-read', 'clipboard-write'] });
    t.context.setDefaultTimeout(12000); t.context.on('weberror', e => t.errors.push(String(e.error())));
    t.page = await t.context.newPage(); t.editor = t.page.getByRole('textbox', { name: 'Story text' }); t.dialog = t.page.getByRole('dialog');
    await t.page.goto(`${user.c.nodes[node].url}${path}#token=${user.token}`, { timeout: 40000 });
    if (path !== '/') await t.saved();
    return t;
  }
  async close() { await this.context.close(); this.line.close(); }
  offline() { this.line.cut(); }
  online() { this.line.down = false; }
  saved() { return this.page.locator('.save-state', { hasText: /^(Saved|Nothing written)$/ }).waitFor({ timeout: 30000 }); }
  button(name) { return this.page.getByRole('button', { name, exact: true }).first(); }
  async type(text) { for (const key of text) await (key === '\t' ? this.keys('Tab') : this.page.keyboard.type(key)); }
  async keys(keys) { for (const key of keys.split(' ')) await this.page.keyboard.press(key); }
  text() { return this.editor.evaluate(e => e.querySelector('.cm-placeholder') ? '' : [...e.querySelectorAll('.cm-line')].map(l => l.textContent).join('\n')); }
  notices() { return this.page.getByRole('region', { name: 'Notices' }).innerText({ timeout: 500 }).then(s => s.replace(/\s+/g, ' ').trim(), () => ''); }
  cards() { return this.page.locator('.cm-line .clash').allTextContents(); }
  async shot(name) { if (process.env.SHOTS) await this.page.screenshot({ path: `${process.env.SHOTS}/${name}.png` }); }
  async paste(formats) {
    await this.page.evaluate(f => navigator.clipboard.write([new ClipboardItem(Object.fromEntries(Object.entries(f).map(([type, s]) => [type, new Blob([s], { type })])))]), typeof formats === 'string' ? { 'text/plain': formats } : formats);
    await this.keys('Control+v'); await sleep(100);
  }
  /** Where some words are on the screen. `edge` is 0 before them, 1 after them, and 0.5 in the middle. */
  async find(words, edge = 0.5) {
    const spot = await until(() => this.editor.evaluate((e, [words, edge]) => {
      const texts = []; for (const w = document.createTreeWalker(e, NodeFilter.SHOW_TEXT); w.nextNode();) texts.push(w.currentNode);
      let at = texts.map(t => t.data).join('').indexOf(words); if (at < 0) return;
      at += Math.round(edge * (words.length - 1)); const t = texts.find(t => at < t.length || ((at -= t.length), false));
      const r = new Range(); r.setStart(t, at); r.setEnd(t, at + 1); const b = r.getBoundingClientRect();
      return { x: b.left + b.width * (0.1 + 0.8 * edge), y: b.top + b.height / 2 };
    }, [words, edge]), 8000, 100);
    if (!spot) throw new Error(`${this.user.name} does not see ${words}`); return spot;
  }
  async click(words, clickCount = 1, edge = 0.5) { const { x, y } = await this.find(words, edge); await this.page.mouse.click(x, y, { clickCount }); }
  after(words) { return this.click(words, 1, 1); }
  before(words) { return this.click(words, 1, 0); }
  async select(words) { await this.before(words); await this.keys(Array(words.length).fill('Shift+ArrowRight').join(' ')); }
  async change(word, to) { await this.click(word, 2); await this.type(to); }
  /** Clicks under a heading, in a row that is counted from the headings'. */
  async cell(row, heading) { const { x } = await this.find(heading, 1), b = await this.editor.locator('.style-row').nth(row).boundingBox(); await this.page.mouse.click(x, b.y + 14); }
  async table(command) { await this.button('Rows and columns').click(); await this.page.getByRole('menuitem', { name: command }).click(); }
  async replaceAll(old, to) { await this.keys('Control+f'); await this.page.getByRole('textbox', { name: 'Find' }).fill(old); await this.page.getByRole('textbox', { name: 'Replace' }).fill(to); await this.button('Replace all').click(); await this.keys('Escape'); }
  async suggestions() { if (!await this.page.getByRole('textbox', { name: 'Add a comment' }).isVisible()) await this.button(/^Comments/).click(); await sleep(1300); return this.page.getByRole('article', { name: /^Suggestion by/ }); }
  async answer(verb, n = 0) { await (await this.suggestions()).nth(n).getByRole('button', { name: verb }).click(); await sleep(800); }
}
export const cells = rows => ({ 'text/plain': rows.replaceAll('|', '\t') + '\r\n', 'text/html': `<table><tr><td>${rows.replaceAll('|', '<td>').replaceAll('\n', '<tr><td>')}</table>` });
