# An import kept words under a black bar

**Who found it.** An independent tester of imports.

**How it showed.** A page hid a name under an empty element with `position: absolute` and a black background. The story had the name.

**Cause.** The importer reads styles, and does no layout.

**Fix. Only in part.** `Bars`: an import gets 400 if the page has a positioned, opaque box that is larger than a bullet or an underline, and either has no words or is stretched over what it lies on. Which words it covers cannot be known.
A bar that a margin has moved, a picture, and any bar in a paste still leave their words in. Those need a layout, and the known issues list them.

**Test.** `BarsTest`. Its first case was an expected failure before. `OpenImportFaultsTest` has what is left.

**Cost.** A page with a decorative box of that kind is refused too.
