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
      const files = ["/", "/icon.svg", ...assets.sort().map((file) => `/${file}`)];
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

export default defineConfig({
  root: "src",
  plugins: [listShell(), precompress()],
  build: {
    outDir: "../target/classes/web",
    emptyOutDir: true,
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
