# Firefox took up to 15 s to return after a silent outage

**Found by** an independent tester, with three tabs and packets dropped for 33 to 50 s.

**Cause.** A page with no editor, in a real Firefox, was cut off for 38 s while it tried every 700 ms.

| It tried | Half-open sockets | First answer after the heal, in ms |
| --- | --: | --: |
| `fetch` | 1 | 379 |
| WebSocket | 12 | 1,487 |
| Both | 13 | 417 for `fetch`, and 1,487 for the WebSocket |

So Firefox keeps the sockets of six WebSockets that were given up, each with a spare, and then dials no more until one of them repeats its SYN. It keeps nothing of a `fetch`. A tab dialled anyway once its probe had timed out, since Chromium needs that.

**Fix.** In Firefox, a handshake that hangs is followed by no other to that address until a probe has ended. Three tabs were then back 0.5, 1.5, 0.3 and 0.2 s after outages of 38, 44, 50 and 25 s.
It costs a probe before the next dial to a node whose last handshake was given up.

**Still open.** Each tab can leave one socket, so six tabs still use them all up. That is known from the model only. Tabs would have to tell each other of a hang.

**Tests.** `firefox-sockets.test.ts`, on a model of that behaviour. The suite drops no packets under a real Firefox.
