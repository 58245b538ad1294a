import { defineConfig } from "vite";

export default defineConfig({
  root: "src",
  build: {
    outDir: "../target/classes/web",
    emptyOutDir: true,
    // The content security policy allows no data: URLs.
    assetsInlineLimit: 0,
  },
});
