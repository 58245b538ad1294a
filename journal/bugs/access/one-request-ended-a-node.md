# One request ended a node

Each route now has its own largest body. JSON's tokens are counted before it is parsed: a PATCH of text borrows memory for them, and other routes refuse over 250,000.

**How it showed.** An independent tester found it. A reporter's PATCH of fields with 15 MB of nested arrays ran the node out of memory.

**The cause.** The largest body went by the method and the role, not by the route, and was parsed before any memory was borrowed. The same rule gave a reporter's Accept 413 in a story with 1,400 authors.

**The test.** `OpenApiTest.noOperationParsesMore…`.
