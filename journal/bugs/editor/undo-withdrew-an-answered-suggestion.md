# Undo withdrew a suggestion that had a reply

**Found by** an independent tester, as a lead.

**How it showed.** Dev suggested 130, and Ana replied. He changed it to 135 and pressed Undo, and had no suggestion left. Redo brought 135 back, and her reply stayed open.

**Cause.** Keys in one suggestion are one step for Undo, which leaves a step alone if its suggestion has a reply. His next key joined that step, and its new form had no reply.

**Fix.** A reply ends the step. Undo then returns to the wording that was answered, and a second Undo withdraws that.

**Test.** `suggested-keys.test.ts`, "undoing the keys since a colleague's reply".
