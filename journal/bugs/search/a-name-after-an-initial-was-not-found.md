# A name straight after an initial was not found

**Found by** an independent tester.

**How it showed.** `Messi` missed "L.Messi", `Rowling` missed "J.K.Rowling", and `US` missed "U.S.와". Also, `1200m` missed "$1,200m".

**Cause.** [The cut at a full stop](a-word-after-a-colon-was-not-found.md) looked only at what came before it. A figure lost its commas only if no letter followed.

**Fix.** A full stop joins letters only if both are initials. A figure may end in letters. The page does the same.

**Tests.** Rows of `StoryIndexTest` and `search-terms.test.ts`.

The same tester's `PhD` missed "Ph.D.". That is unchanged: "Ph" is no initial, so these are two spellings, and each finds itself.
