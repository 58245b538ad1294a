# One slow fsync stopped a node that was catching up

**How it showed.** A tester saved 80 large stories while a node was down, restarted it, and held its fsyncs for 5 s. After
2 s it exited with "the disk has fallen too far behind". Once it did so with no injected fault. The same happened in a
test to a running home, when many large pastes came during a stall. Nothing was lost.

**Cause.** 96 MiB of unwritten edits counted as a failed disk, and nothing slowed their arrival. The node asked for the
next chunk of each download as soon as it had the last.

**Fix.** With 48 MiB unwritten, a home parks its subscriptions, as it does when it lacks memory, and refuses offers that are
larger than keystrokes, for a retry. The other two homes save those meanwhile.

**Tests.** Both cases of `SlowDiskTest`.

**Cost.** A parked subscription is opened again, so the chunks in flight come twice. Laptops on that home see others'
edits late until its disk has caught up, or they have moved. Not measured.
