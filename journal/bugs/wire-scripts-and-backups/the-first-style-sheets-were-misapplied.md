# The first import that applied style sheets misread tables and drawn words

**Found by** the independent tester of this round's fix of imports.

**How it showed.** A table whose rows or cells had another `display` lost its columns. A drawn `M` from a variable became `m`, a minus sign before an item vanished, and a hidden `::before` went out. Words that were blacked out by a longer `background` or by `currentColor` went out too. An unrelated rule such as `:checked{opacity:0}` refused any page, and a paste left out words in the padding of a box of no height.

**Cause.** The cases had only the usual way to write each thing. A selector that the library could not read was taken to match everything.

**Fix.** A table's own tags keep their places whatever their `display`. `content` is cut into its real parts, and an item's `::before` is its marker only if it draws a number or a bullet. A selector is yes, no or unknown part by part, so an unknown part matters only where the rest matches.

**Test.** Twelve more shared cases, in `HtmlCasesTest` and `html-cases.test.ts`.
