# An undo after a rebase flattened a raised figure

**How it showed.** On a cloned laptop, 10⁶ was removed offline by several quick presses of Delete. After the laptop had met its twin and made its edits again, Undo brought back 106.

**Found by.** A developer, by reading. Another reproduced it in Chromium against three real nodes.

**Cause.** An undo puts the cuts of its keys in order by their characters' ids, which a rebase replaces. It then assumed the order that Backspace gives.

**Fix.** Each deletion records whether it was ahead of the caret, and how many rebases there had been. After a later one, its side gives its order.

**Test.** `cloned-laptop.test.ts`, "a clone's undo", and the oracle in `formatted-undo.test.ts`, "after a rebase".
