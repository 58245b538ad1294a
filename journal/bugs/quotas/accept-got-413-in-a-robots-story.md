# Accept got 413 in a robot's story

**Found by** an independent tester.

**How it showed.** After 1,400 writes by a robot with a long name, no reporter could accept a suggestion in that story again.

**Cause.** An Accept carries the story's whole version, which only grows. A reporter's POST was limited to 64 KB, whatever its route.

**Fix.** [Each route has its own largest body](../access/one-request-ended-a-node.md).

**Tests.** `OpenApiTest.aReportersLongAcceptance…` fails without the route's own limit.
