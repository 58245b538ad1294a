# Searches missed words, and found the wrong ones

**Fixed, but for [endings that a stemmer does not know](../../../docs/known-issues.md#losses-leaks-and-wrong-answers).** A phrase was found across two paragraphs, `-5` found "5", "eleicoes" missed "eleição", and Turkish "seçim" missed "seçimler".
A wider test then showed that "½" and "²" were no words at all, that `CO2` missed "CO₂", and that `1200` missed Swiss, Indian and Arabic figures but found two neighbouring cells.

**Found by.** Independent testers, and a test of every letter and figure of Unicode.

**Cause.** The tokenizer throws away all that lies between words. A stemmer knows an ending only by its accents, and the Turkish one takes the end of a bare word for an ending.

**Fix.** `BetweenWords` reads the gaps: it leaves a position empty at a line break, marks figures with a minus sign or a grouping space, and makes words of the letters and figures that were passed over.
`Spellings` asks for each way to write a figure. `PossibleStems` stems a search with up to 256 choices of accents on its last letters, so its answer does not depend on the accents that were typed.

Indexing the stem of the form without accents, as a tester proposed, cannot work: "eleicao" and "eleicoes" have different stems. Trying the accents on the index's side would cost up to 256 stems for each word of every story, so we do it only for searches.

**Test.** `EveryWordTest`, which also demands that `grep` finds whatever a search does.
