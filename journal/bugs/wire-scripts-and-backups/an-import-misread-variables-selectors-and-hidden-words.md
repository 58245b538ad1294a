# An import misread variables, selectors and hidden words

**Fixed, but for [words that are covered up](../../../docs/known-issues.md#losses-leaks-and-wrong-answers).** With `--U` and `--u` in one style sheet, "40MW" was imported as "40kW". A rule that Chromium ignores dropped "He did not". A list's minus sign was lost, and words that a gradient, an animation, a transform or another name for a colour hid went out.

**Found by.** An independent tester, beside Chromium's view of the same HTML. Our own first reader of style sheets had caused the first two.

**Cause.** Names were put in lower case, each selector of a list was judged alone, a marker with no letter counted as a bullet, colours were compared by their spelling, and any animation was taken to fade in.

**Fix.** Variables keep their case, and are replaced anywhere in a value. One invalid selector voids its list, and one that we do not know refuses the page if its rule would change words.
`Colours` works out names, `rgb()`, `hsl()`, `hwb()`, `oklch()`, translucency and even gradients, and a page is refused if another notation may hide words. `Animations` gives an element the frame at which it rests, and `Transforms` says which move it out of sight.
The paste has the same rules, and asks the browser about colours and selectors. Chromium copies no frames, so a paste from it takes an animation that lasts for one that fades in.

Words under another element need a layout, which an import does not have. Refusing every positioned element with a background would refuse most whole pages, so we did not.

**Test.** Seventeen cases in `html-cases.txt`, which the import, the paste and Chromium's pixels must all agree on.
