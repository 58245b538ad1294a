# Hundreds of laptops on one machine take over five seconds to open the big story (open)

**Found by** the benchmark of opens, and by an independent tester.

**How it showed.** 600 Java laptops took 9.1 s, and 10.8 s while people typed.

**Cause.** Probably the laptops' shared processors. [With bare sockets in their place](../../runs/crowds-and-a-laptop-of-its-own.md#six-hundred-opens), three nodes served them all within the five seconds, in one run.

**Fix.** None. We have not been able to give 600 laptops a processor each.

**Tests.** None in the suite. `bench open` shows it.
