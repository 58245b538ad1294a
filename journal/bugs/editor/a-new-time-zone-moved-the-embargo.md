# After a change of time zone, passing through the embargo's field moved the embargo

**How it showed.** A tester of the clients found it. Ana set 12:00 in London, travelled to Berlin with the tab open, and tabbed
through the field. The embargo moved to 11:00 UTC for everybody, and her field still read 12:00.

**Cause.** The control has no zone. It had been filled in the old one, and was read in the new, so it seemed to have been changed.

**Fix.** If the zone is no longer the one in the field's label, the field is drawn again and nothing is stored. It looks
at each focus, click and key, and before it stores anything.

**Test.** `sign-off.test.ts`, "when the laptop changes its time zone". Like the tester's script, it changes the zone through the browser's debugging protocol.

**Cost.** The parts of a half-typed date are wiped by a change of zone. That embargo stays unfinished, and blocks a sign-off.
