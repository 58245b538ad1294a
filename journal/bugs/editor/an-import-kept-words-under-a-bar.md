# An import kept words under a black bar

**Who found it.** An independent tester of imports.

**How it showed.** A page hid a name under an empty element with `position: absolute` and a black background. The story had the name.

**Cause.** The importer reads styles, and does no layout.

**Fix. Only in part.** `Bars`: an import gets 400 if the page has an opaque box with `position: absolute` that is large enough for two letters, and lies in an element with words, outside that element's padding. Which words it covers cannot be known.
A bar that a margin has moved, a picture, and any bar in a paste still leave their words in. Those need a layout, and the known issues list them.

The first version went by size alone. A second tester showed that it refused pull quotes' rules, timelines' dots and fixed buttons, and passed bars that had a label or were sized by padding or a border. The second passed a bar in an empty layer, and refused a caption on a picture.

**Test.** `BarsTest`. Its first case was an expected failure before. `OpenImportFaultsTest` has what is left.

**Cost.** A page with a decorative box of that kind is refused too. A fixed box is never taken for a bar.
