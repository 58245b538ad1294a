# An erased half of a date blocked every sign-off

**Found by** an independent tester. Our own fix for half-typed dates had caused it.

**How it showed.** A reporter typed one digit into an empty embargo field, and erased it. Pages showed no embargo, but nodes gave it as "given up", and refused each sign-off.

**Cause.** If the rule left no embargo, Java kept the field's last raw value.

**Fix.** The value that the rule gives is always the one shown.

**Tests.** `EmbargoesTest` now asks the same of the fields as of the rule, for every shared case. Three failed first.
