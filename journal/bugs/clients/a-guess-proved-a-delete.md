# Anybody could prove a delete of lost words that they had never seen

**How it showed.** It was found by reading, while [fields got the same proof](a-remade-field-undid-a-correction.md), and shown with
replicas in one process. After a restore, a reporter's false note made a colleague's laptop drop its lost words.

**Cause.** A note's proof is a number for the last step of its range. Steps that typed nothing had the number 0. So any range that
ended at a delete, a field or an annotation was proved by 0, with all the characters in it.

**Fix.** Such a step has the number of the step before it, extended by a field's value. Characters keep their numbers, so earlier notes hold.

**Tests.** "somebody who never saw lost words" in `remade-fields.test.ts`, and its twin in `RemadeFieldsTest`.

**Cost.** None.
