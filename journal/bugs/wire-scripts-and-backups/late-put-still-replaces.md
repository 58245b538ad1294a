# A PUT that was held up before its node replaces a later text (partly open)

**How it showed.** A script gives up on a PUT without `If-Match`, and puts another text. The first was
held up on its way to its node, and then takes effect.

**Cause.** The [guard](abandoned-put-replaced-a-later-text.md) went by the time at which the node
had read all of the request.

**Fix.** A PUT is now as old as the earliest of three times: when the node read its headers, when the
shipped balancer did, and when the script says that it sent it. The last two are `X-Request-Start`. So a
delay anywhere after the balancer is covered, and for a script that sends the header, any delay.

A second reader found a gap in that. A held-up PUT ignored any other that arrived in the 250 ms after its node
had read it, and so replaced that text. That is likely when a cut heals or a node wakes, and both come at once.
The 250 ms now count from the earliest time
(`AbandonedPutTest.norOneThatCameJustAsItReachedItsNodeFromTheBalancer` and `norOneThatCameJustAsItsNodeWoke`).

**What no fix can cover.** Take two runs. In the first, a script sends A, gives up, and sends B, which
gets 200. A proxy holds A, and later delivers it on a connection that it keeps open. In the second, the
script sends B, gets 200, and then sends A through that proxy. With no time and no tag in A, the balancer
and the nodes get the same bytes at the same moments in both runs, so they do the same. The first run
needs the text to stay B. In the second, promise 21 needs it to become A, or else A must be refused each
time. So the only cure is to refuse every PUT that has neither header, such as a plain `curl -T`.

**Test.** `HttpPutTest.norDoesOneThatWasHeldUpAfterABalancerHadIt` and `norDoesOneWhoseBodyCameLate`.
`BalancerTest` runs the shipped configuration, and fails without the header or without `abortonclose`.
`LatePutTest.aPutThatWasHeldUpBeforeItsNodeDoesNotReplaceALaterOne` is the first run, and is expected
to fail.

**Cost.** If the balancer's clock is behind, a PUT that follows another within that time gets 503 until
the time has passed.
