# After a restore, a lost value came back over a colleague's correction

**How it showed.** A tester of the clients found it, in both. Ana set an embargo to 06:00, and Carl corrected it to 18:00. A
restore lost both. Carl's laptop returned and then Ana's, and the embargo was 06:00, with no mark. That broke promise 20.

**Cause.** A recovery made a field again if the user's value was the winner in the laptop's old copy, and made it over whatever
was there. But Carl's copy had a low Lamport time, and nothing said that it had replaced Ana's value. In the same way a lost
value replaced one that had been set since the restore, or was dropped with no mark. So did a clone's value in a rebase.
A hand-in that had been taken back stood again.

**Fix.** Recoveries and rebases share one rule, in `FieldRemake`.

- Of each field, the last withdrawn change is made again, if it is the user's.
- The copy replaces only a value that the laptop had before that change, or a copy of one. Any other value stands. The copy is
  then written first, with an empty stamp, so that it loses and is marked.
- A recovery notes the colleagues' lost values that its copy had replaced, as it notes deleted characters. Their laptops then
  neither send them nor make them again.
- Only hand-ins that stand are made again. Their copies are noted, and a lost taking-back names the copy.

If two laptops bring such values back at the same moment, neither has the other's note. The values are then concurrent, and marked.
In a story of very few edits, the last of several copies that should lose can still win by its Lamport time. That is marked too.

**Tests.** `remade-fields.test.ts` and `RemadeFieldsTest`.

**Cost.** A note of a delete may now name a field's change. When a clone's value crosses a colleague's, the colleague's now wins.
