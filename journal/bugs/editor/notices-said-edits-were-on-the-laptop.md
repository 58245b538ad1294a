# Notices said that edits were on the laptop when its storage had failed

**How it showed.** By reading, and then in Chromium. With storage broken and the token expired, the top
bar rightly said "in this tab only", but a notice said "your edits wait on this laptop". The notice for an
upgrade said so too, beside a button that reloads the page, and so did that for refused edits.

**Cause.** Their words were fixed.

**Fix.** They say "in this tab only" while storage fails.

**Test.** `offline.test.ts`, "with no storage, a user whose token expires…", for the first notice.

**Cost.** None.
