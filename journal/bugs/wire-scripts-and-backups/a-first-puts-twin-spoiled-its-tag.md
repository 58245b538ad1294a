# The twin of a first PUT spoiled its tag

**Who found it.** An independent checker, once, in seed 9101 of the check of the promises. Two PUTs with one fresh tag both got 412, with no fault.

**Cause.** Inferred from the count in the next tag, since the tries were not recorded. The story's first PUT had no tag, and was sent twice at once.
The second try waited for the first, found its text there, and recorded itself as a PUT that changes nothing. That changed the tag.

**Fix.** A try that came before its twin landed records nothing. The twin has already shut out every earlier PUT.

**Test.** `ReplacementTest.soDoesOneThatWaitsForItsTwin…`.

**What was left.** A twin that came only afterwards [still changed the tag](a-late-twin-spoils-a-tag.md). The fix for that replaced this one.
