# The launcher missed most limits on a container's memory

**Found by** an independent tester, with a mock of the files of control groups.

**How it showed.** Under a limit of 640 MB in version 1, nodes took a heap of 1,536 MB and passed the limit. `-XX:MaxHeapSize` kept the JVM from starting.

**Cause.** `release/heap.sh` read only `/sys/fs/cgroup/memory.max`, which is the limit only at the top of a version 2 namespace. It also gave each of a container's nodes the whole limit, and knew only `-Xmx` with `m` or `g`.

**Fix.** It takes the least limit of the process's own group and all above it, in both versions, and divides that among the host's nodes. Under 812 MB the heap shrinks towards the minimum.

Asking the JVM would be less code, but costs each start a second JVM.

**Tests.** `HeapChoiceTest`. No real limit was set, in the test or by hand.
