# A PUT put a note in the wrong row, though rows had names

Lines that have a unique name before a colon or a tab are now paired first, and no count of letters overrules that. A moved row, and rows after the 60,000th change, can still lose a note to a neighbour, with a card.

**How it showed.** An audit of the journal found that our proof of this limit covered only rows that are truly ambiguous.

**The cause.** A row was paired by all its letters before its name, so phrases that passed from row to row won. Past 50,000 changes, rows were replaced with their names.

**The test.** `TableDiffTest.inNamedRowsThatTakeOnEachOthersPhrases` and the two after it.
