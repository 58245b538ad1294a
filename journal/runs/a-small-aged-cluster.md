# A failover with 50,000 old stories

One run of `bench aged --scale 0.1 --stories 500000 --laptops light --nodes 3` wrote 50,000 stories to three nodes that shared four cores. It then killed a node three times under 420 laptops. **Every copy was equal, and nothing stalled.**

The worst save was 53 to 126 ms above calm. A node was ready 4.9 s after its start, and all copies matched 2.1 s after the last heal, against a target of 2 s. The machine was busy with other work, and the generator was 5.7 ms late at p99, so the run is void as a measurement.

A triple's share of a year is 700,000 stories, so this is a fourteenth of it, and does not show where the limit lies. We had no time for the full size.
