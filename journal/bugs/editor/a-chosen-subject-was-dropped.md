# A chosen subject was dropped

**Found by** an independent tester.

**How it showed.** Somebody chose a subject and closed the dialog. The story did not get it, so neither did its buyers.

**Cause.** The other fields were stored on closing, but a subject only by **Add the subject**.

**Fix.** Closing stores it too, and the dialog has **Done**. Adding it as soon as it is chosen would add every subject that the arrow keys pass.

**Test.** `holds-and-phones.test.ts`, "a subject that is chosen".
