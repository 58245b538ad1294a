# A card offered a figure that its writer had corrected

**Found by** an independent tester of 0.4.0.

**How it showed.** Offline, Ana changed 12 to 14, reloaded, and changed it to 19. The card had two buttons named "Keep ana's wording", and one put 14 back.

**Cause.** A card had a wording for each author, and each visit to a story is a new author.

**Fix.** A wording is left out if the same writer had all of it on a later screen. Two of her windows that had not seen each other still give two.

**Test.** `crossed-decisions.test.ts`, "a writer who corrected her figure again".
