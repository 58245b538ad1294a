# One more key, and a click went to a colleague's paragraph

**Found by** an independent tester of 0.4.0.

**How it showed.** Ben's paste arrived above Ana's lines. She typed one more key, clicked where her next line had been, and typed into his paragraph.

**Cause.** The page keeps a picture of the screen for half a second after a colleague's edit. Any edit or arrow of the user's own threw those away, as if it showed that she had looked.

**Fix.** Her key takes a second picture instead. If the two have the same letter at the spot of her press, only her own key moved anything there, and the press takes the present screen. Otherwise it takes the first picture's letter.
Merely keeping the first picture would have misplaced a quick click after her own Enter, whenever anybody was typing elsewhere. Paging, jumping and the wheel still drop the pictures.

**Tests.** `aimed-press.test.ts`, "a click takes the line that was seen" and "a click takes the line that its user's own key has moved".
