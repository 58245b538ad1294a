# The rule for tables applied to a sign-off's clean-up

**Found by** nobody on record. No release had it.

**How it showed.** That is not on record.

**Cause.** The rule passed over changes that the user had been shown, but not if they were deletes.

**Fix.** Of those, it now applies only to a cut.

**Test.** None was added.
