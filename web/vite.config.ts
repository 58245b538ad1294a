import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { defineConfig, type Plugin } from "vite";

/** Tells the service worker which files make up this build, and names the build by them. */
function listShell(): Plugin {
  return {
    name: "list-shell",
    enforce: "post",
    generateBundle(_, bundle) {
      const worker = bundle["service-worker.js"];
      const html = bundle["index.html"];
      if (worker?.type !== "chunk" || html?.type !== "asset") throw new Error("no page was built");
      const assets = Object.keys(bundle).filter((file) => file.startsWith("assets/"));
      const files = [
        "/",
        "/icon.svg",
        "/retry-load.js",
        ...assets.sort().map((file) => `/${file}`),
      ];
      const name = createHash("sha256").update(html.source).update(files.join()).digest("hex");
      worker.code = worker.code.replace("SHELL", JSON.stringify({ name, files }));
    },
  };
}

/** Puts a gzipped twin beside each script and style sheet, so that no node has to compress. */
function precompress(): Plugin {
  return {
    name: "precompress",
    writeBundle({ dir }, bundle) {
      for (const file of Object.keys(bundle).filter((file) => /\.(js|css)$/.test(file))) {
        writeFileSync(`${dir}/${file}.gz`, gzipSync(readFileSync(`${dir}/${file}`), { level: 9 }));
      }
    },
  };
}

/** What CodeMirror does badly in a very long paragraph, and has no setting for. */
const LONG_PARAGRAPH_PATCHES = {
  // It draws this many characters above and below, and the browser lays them all out at each key.
  "10000 /* LG.MarginWrap */": "2000",
  // It forgets what it has hidden at any change there, and the text on screen then wraps anew.
  "!changes.touchesRange(gap.from, gap.to)":
    "!changes.touchesRange(gap.from) && !changes.touchesRange(gap.to)",
  // It sizes what is hidden from a difference of two estimates, whose error can grow without end.
  "(height / length) * line.length * fraction":
    "this.heightOracle.heightForLine(line.length) * fraction",
  // After each key it looks for special characters as far as the paragraph's end.
  "this.regexp.exec(fromLine.text)":
    "this.regexp.exec(fromLine.text.slice(0, end - fromLine.from))",
};

/** What it gets wrong on Android, if it redraws between a key and that key's frame. */
const ANDROID_PATCHES = {
  // It reads this when no key is pending, and throws.
  "pendingKey.force": "pendingKey?.force",
  // It forgets a key after 100 ms, and then takes the two breaks that Chromium makes of an Enter.
  "if (!applyDOMChange(this, domChange)": `if (pendingKey)
    Object.assign(this.inputState, { lastKeyCode: pendingKey.keyCode, lastKeyTime: Date.now() });
    if (!applyDOMChange(this, domChange)`,
};

/** Its Enter and Backspace indent code, and bring parsers with them. Prose has no indents. */
const PROSE_PATCHES = {
  '{ key: "Enter", run: insertNewlineAndIndent, shift: insertNewlineAndIndent },': "",
  "col % getIndentUnit(state) || getIndentUnit(state)": "1",
};

const PATCHES = {
  "@codemirror/view/dist/index.js": { ...LONG_PARAGRAPH_PATCHES, ...ANDROID_PATCHES },
  "@codemirror/commands/dist/index.js": PROSE_PATCHES,
};

function patchCodeMirror(): Plugin {
  return {
    name: "patch-codemirror",
    enforce: "pre",
    transform(code, id) {
      const [, patches] = Object.entries(PATCHES).find(([file]) => id.endsWith(file)) ?? [];
      if (!patches) return undefined;
      return Object.entries(patches).reduce((patched, [old, wanted]) => {
        if (!patched.includes(old)) throw new Error(`CodeMirror no longer has ${old}`);
        return patched.replace(old, wanted);
      }, code);
    },
  };
}

export default defineConfig({
  root: "src",
  plugins: [patchCodeMirror(), listShell(), precompress()],
  build: {
    outDir: "../target/classes/web",
    emptyOutDir: true,
    // The licences of the packages in the bundle. A release copies the file out of the jar.
    license: { fileName: "THIRD-PARTY-LICENSES.md" },
    // One script signs in and lists stories, and fetches the editor's. This is each one's budget, in kB.
    chunkSizeWarningLimit: 600,
    // The content security policy allows no data: URLs.
    assetsInlineLimit: 0,
    // Older targets have light-dark() rewritten in a way that does not reach a shadow root.
    cssTarget: ["chrome123", "firefox120", "safari17.5"],
    rolldownOptions: {
      input: { page: "src/index.html", "service-worker": "src/service-worker.ts" },
      output: {
        entryFileNames: ({ name }) =>
          name === "service-worker" ? "[name].js" : "assets/[name]-[hash].js",
      },
    },
  },
});
