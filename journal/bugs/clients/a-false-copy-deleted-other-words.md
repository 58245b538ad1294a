# A colleague's false copy made a laptop delete other words

**How it showed.** Ana had deleted Eve's " not", and a restore lost both edits. Eve typed "Four" and noted it as
the copy of that word. Ana's laptop deleted "Four", in Ana's name.

**Cause.** Her laptop no longer had the word, so it deleted whatever Eve's notes called a copy.

**Fix.** A recovery notes each such character's code point. It and a mending delete a colleague's copy only if it
is that character.

**Test.** "a colleague's false copy" and the next in `mending.test.ts`, and
`CrossingRecoveriesTest.aColleaguesFalseCopyDoesNotDeleteOtherWords`.

**Cost.** A new kind of note, of about 30 bytes for each character. So the history keeps those deleted words, as it
would have without the restore. A recovery spells at most 4,096 characters. If a copy of any more crosses with it,
the copy stays. Speed was not measured.

**Still open.** Eve can call her own identical letters the copy, such as the start of " nothing". No laptop can
tell that from a true copy that she has typed on. Never deleting a colleague's copy would bring back deleted words
whenever two recoveries cross. "the same letters", in `mending.test.ts`, is expected to fail.

**Tried and undone: believing a copy only in the deleted word's place.** A recovery noted the nearest kept characters
on each side, and a laptop deleted a colleague's copy only between those. That stopped false copies elsewhere in the body
and in the headline. But honest deleted letters came back, in four of six batches of `recovery-fuzz.test.ts`, first
after 62 to 734 runs. A neighbour can be a lost edit that came back while the colleague recovered without it, and the
honest copy then lands on its far side. A laptop cannot tell such a neighbour from one that was in the backup, and the
colleague's word for it is worth nothing. A deleted word that returns by accident is worse than a liar who loses her own.

Having the writer's laptop delete its own copies would only turn the attack round: anybody's false note of a delete
would then remove a colleague's words in the colleague's name.
