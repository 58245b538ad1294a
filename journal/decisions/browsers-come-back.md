# A browser's quirks are handled below the state machine

Each of a browser's sockets has a path of its own, hidden tabs chain no timers, and one small layer makes a browser's handshakes behave as Java's do.
Tabs do not share a connection, so Firefox behind a proxy still has its penalty.

## The problem

An independent tester ran real browsers behind the shipped balancer, and found that they could take a minute where Java takes a second. Nothing was lost. Times are until a key was saved, in one run each. "Before" is that tester's, at f886e63a.

| Fault | Before | After | The change |
| --- | --- | --- | --- |
| Firefox has eight tabs, and their connections are reset once | 56 to 60 s | 0.2 s | Each socket gets a random path below `/sync`. |
| A tab of Chromium has been hidden for minutes when the desk returns | 50 s | 2.7 s | Its timers pass through a message. |
| The balancer offers HTTP/2, and a router forgets the connection | 19 to 66 s | 1.1 s | The shipped balancer offers only HTTP/1.1. |
| Other sites have left 9 KB of cookies | Never | 0.2 s | Node and balancer take 32 KB. Past that, the page names the cause. |

The balancer's limit on files also allowed only about 25,000 tabs. It now allows about 130,000, by arithmetic.

## Firefox's penalty

Firefox counts each WebSocket that breaks, and delays the next by 1.5 times more for each. We broke eight sockets in Firefox 153, and timed the ninth.

| The sockets had | Directly, ms | Through a SOCKS proxy, ms |
| --- | --: | --: |
| One address | 6,505 | 6,716 |
| A query each | 5,187 | |
| A path each | **17** | 5,349 |

Our own backoff still limits a tab to about one dial a second.

## Hidden tabs

Chromium runs a timer once a minute only if it is the fifth of a chain, and otherwise once a second. So in a hidden tab each timer posts a message, and the task runs from that. A worker would have exact timers, but the npm client could not ship one.

## Long outages and slow lines

Chromium holds a WebSocket back by up to 5 s after sixteen failures, and both browsers make one handshake at a time with an address. A probe of `/ready` avoids the failures only while connections are refused. When packets vanish, it tells nothing.

All dials to an address now share its handshakes. One that has had its time is replaced, and keeps trying for as long as Chromium may hold its successor back. That time doubles five times, up to 8 s, and then starts over.

| In a model of Chromium, over 1,000 silent outages of up to five minutes | Before | After |
| --- | --: | --: |
| The median wait after the heal, s | 1.5 | 1.1 |
| The worst, s | 7.8 | 4.0 |
| Waits of over 5 s | 44 | 0 |
| A first connection whose handshake takes 7 s, s | 21 | Under 17.5 |

The model is `browser-network.test.ts`, from our knowledge of Chromium's rule. **No real browser was tried in a silent outage or on a slow line.**
Our first version had one threshold for "throttled", and waited 6.4 s just as it crossed that.

## What is left

**Through a proxy, Firefox ignores the path.** Our first test found that by chance, since the suite's browsers use a SOCKS proxy. We think that any proxy does it, and tried only that kind. `firefox-reconnects.test.ts` has the expected failure.

| Option | Why it was not built |
| --- | --- |
| One connection for all tabs, in a shared worker | It is the whole cure, and would also divide the sockets by the number of tabs. The worker would have to renumber subscriptions and pings, and survive tabs of two releases. Or nodes would need several sessions on one socket. We judged that too large a change for this release. |
| A hidden tab keeps no standby | Eight tabs would break nine sockets, for a penalty of 5 to 10 s. But when a rack fails, all its hidden tabs would shake hands at once. |

A page cannot keep its WebSockets off HTTP/2, so another balancer must be told to offer only HTTP/1.1. Firefox's hidden tabs were not tried.
