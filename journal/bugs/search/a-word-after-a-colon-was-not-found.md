# A word straight after a colon or a full stop was not found

**Who found it.** An independent tester, whose search for "explosion" missed "BREAKING:Explosion".

**Cause.** Unicode's rules keep either mark inside a word if letters stand on both sides.

**Fix.** `WordSplitter` and the page's `segmentsOf` cut there too, but not between initials. This release builds its index again in any case.

**Test.** Two rows of `StoryIndexTest`. The page's half has none.

The same tester's "CO2" missed "CO₂". That is unchanged, since a search only ignores case and accents.
