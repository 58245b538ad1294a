# Moving an embargo dropped a correction

**How it showed.** A correction waited for an embargo. **Release it…** sent it as an update with no reason, so customers never heard that their figure was wrong.

**Found by.** An independent tester, in a real browser.

**Cause.** The page always offered an update, which withdraws the waiting sign-off. **Update**, **Move it…** and lifting a hold did the same.

**Fix.** While a correction of words that are out has not gone out itself, whatever replaces it on the page is a correction, and starts with its reason. The dialog says so.
The API is unchanged: a script chooses its own kind.

**Test.** `sign-off.test.ts`, "keeps a correction that waited for an embargo".
