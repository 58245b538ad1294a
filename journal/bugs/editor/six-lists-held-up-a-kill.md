# Six lists held up a kill

**How it showed.** With six desks' lists on screen, a kill in a seventh window waited in the browser for 13 s to over a minute. An independent tester found it behind HAProxy.

**Cause.** Each visible list kept a request waiting at a node for 15 s, and a browser has six connections to a host.

**Fix.** A request may wait only while it holds one of two Web Locks. A list that gets neither asks every second. On plain HTTP, which has no locks, none waits.
Letting only the focused window wait was weighed, but a wall of lists has no focus, and would never hear of a hand-in at once.

**Test.** `many-lists.test.ts`. It counted six waiting requests before, and demands at most two.
