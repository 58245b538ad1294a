# Find is loose, and Replace all changes what looks the same

Find ignores accents and every difference of character that it can, and Replace all changes the matches
that are drawn like the words asked for. It says how many it changed and how many it left, so nothing is
missed in silence.

## The problem

Of four spellings of "Jose-Li", three of them identical on screen, Replace all changed one. It missed a
soft hyphen, a non-breaking hyphen and a Cyrillic "о". Words with an apostrophe went through a regular
expression, which also missed non-breaking spaces and separate accents. And it said "No matches" just
above a misspelt headline.

## Options

- **Keep `@codemirror/search`.** Its query takes no normaliser, and it knows one editor. We already
  replaced its panel, its count and its Replace all, so we removed it.
- **One comparison for both.** If it is strict, "Jose" does not find "José", which is the misspelling
  that an editor hunts. If it is loose, replacing "2" changes "m²" unseen.
- **Two comparisons. Chosen.** The loose one maps each character by itself, so a match's position is
  found by adding up lengths, and only in slices that have a match.

Look-alike letters come from a short table of Latin, Cyrillic, Greek, Arabic and Persian. Unicode's full
list of confusables also equates "rn" with "m" and "1" with "l", which would replace the wrong words.
Case and shape cannot be folded in one step: "В" looks like "B", but "в" does not look like "b". So the
strict comparison accepts either likeness for each letter.

The slug, byline and dateline are pointed out and never changed. A reporter may share a name with the
subject of the story.
