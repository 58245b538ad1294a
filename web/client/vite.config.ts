import { defineConfig } from "vite";

/** Bundles the npm package. `web/run pack` adds its types and packs it. */
export default defineConfig({
  build: {
    lib: { entry: ["src/client/browser.ts", "src/client/node.ts"], formats: ["es"] },
    outDir: "target/client",
    minify: false,
    license: { fileName: "THIRD-PARTY-LICENSES.md" },
    rolldownOptions: { external: ["ws"], output: { chunkFileNames: "laptop.js" } },
  },
});
