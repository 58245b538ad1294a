# A restore took no notice that the old cluster still ran

**Found by** an audit of what the documents admitted.

**How it showed.** Only a line of the manual kept an operator from running two clusters of one desk, each of which calls edits saved that the other never gets.

**Fix, in part.** `restore` asks the old folder's nodes for their status. If one answers, a person at a terminal must agree. A script's restore goes on, and `confirm` asks in either case, so customers get no words until somebody has answered.

**What was weighed.** A refusal would end trial restores, and a planned move that prepares the new site first. Taking such a restore for a trial, and giving it another desk's id, would keep laptops from it without a new option.
But after a planned move their newer edits would then never come back, which is a loss where there was only a risk. Telling a trial from a real restore needs the operator's word in a new option, which this round of fixes may not add.

**What is left.** Laptops that are given a trial's address and token take it for their own cluster. An old cluster that is only cut off is not seen.

**Test.** `ConfirmTest.onlyWhatWasShownIsPutInForce…`.
