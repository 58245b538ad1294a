import { type Browser, type KeyInput, launch, type Page } from "puppeteer-core";
import { expect } from "vitest";

/**
 * Starts the machine's own Firefox, through WebDriver BiDi. Playwright drives only a build of its
 * own, which is not what a newsroom has.
 *
 * @param socksPort that of a `SocksProxy`, which all its traffic goes through
 */
/** @param prefs take the place of those that are set here */
export function launchFirefox(
  executablePath: string,
  socksPort: number,
  prefs: Record<string, unknown> = {},
): Promise<Browser> {
  return launch({
    browser: "firefox",
    executablePath,
    defaultViewport: { width: 1280, height: 720 },
    extraPrefsFirefox: {
      "network.proxy.type": 1,
      "network.proxy.socks": "127.0.0.1",
      "network.proxy.socks_port": socksPort,
      "network.proxy.socks5_remote_dns": true,
      "network.proxy.allow_hijacking_localhost": true,
      "network.proxy.failover_direct": false,
      ...prefs,
    },
  });
}

/** Unlike Chromium, Firefox reports a WebSocket or a fetch on a cut line as an error of the page. */
const CUT_LINE = /connection.* ws:|Reason: CORS request did not succeed/;

/** One page in Firefox, used as a `Tab` is. */
export class FirefoxTab {
  readonly errors: string[] = [];

  constructor(readonly page: Page) {
    page.on("pageerror", (error) => {
      if (!CUT_LINE.test(String(error))) this.errors.push(String(error));
    });
  }

  async focus(textbox: string): Promise<void> {
    await (await this.page.waitForSelector(`pierce/[aria-label="${textbox}"]`))?.focus();
  }

  async shows(text: string, textbox = "Story text"): Promise<void> {
    const shown = () =>
      this.page.$eval(`pierce/[aria-label="${textbox}"]`, (editor) =>
        [...editor.querySelectorAll(".cm-line")].map((line) => line.textContent).join("\n"),
      );
    await expect.poll(shown).toBe(text);
  }

  async says(state: RegExp): Promise<void> {
    await expect.poll(() => this.page.$eval(".save-state", (it) => it.textContent)).toMatch(state);
  }

  async has(words: string): Promise<void> {
    await expect.poll(() => this.page.evaluate(() => document.body.textContent)).toContain(words);
  }

  async click(button: string): Promise<void> {
    await this.page
      .locator(`::-p-xpath(//button[@aria-label="${button}" or normalize-space()="${button}"])`)
      .click();
  }

  async type(text: string, delay = 0): Promise<void> {
    await this.page.keyboard.type(text, { delay });
  }

  /** Such as `Control+z`. */
  async press(chord: string): Promise<void> {
    const keys = chord.split("+") as KeyInput[];
    for (const key of keys) await this.page.keyboard.down(key);
    for (const key of keys.reverse()) await this.page.keyboard.up(key);
  }
}
