# A test's browser would not close

**Found by** the suite.

**How it showed.** It hung for 60 s, once, at a load average of 200.

**Cause.** Unproven. The test ended in the middle of a navigation.

**Fix.** It now waits for the provider's form.

**Test.** `providers.test.ts`, "a provider that cannot end it".
