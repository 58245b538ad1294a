# Pages disagreed on delayed items

**Found by** an audit, which compared the pages.

**How it showed.** The independent check's list said that about 30 stop a cursor. wire.md said that it names about 20, and goes on.

**Cause.** None is on record.

**Fix.** The list follows wire.md.

**Test.** None. No test compares what pages say.
