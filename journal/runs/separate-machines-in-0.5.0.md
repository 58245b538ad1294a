# Ten desks and blackouts on 30 machines, on the way to 0.5.0

One machine of 32 cores drives five desks at most, has no network, and gives nine nodes too few triples for a crowd to choose among. So these questions need separate machines.

## The questions

1. Do the round's fixes to memory and to the copier change [where a key's time goes](where-the-time-goes.md) under ten desks?
2. What does one node that is held to half of its processors cost the others, and which of four changes takes that away: even crowds, a gap that must earn its length, laptops that swap to their standby, and saves that do not wait for a slow home?
3. Where do the seconds after a blackout go, and do the changes to a starting node bring all copies together within five?
4. What gives way first under twenty desks, with carets, and when thousands of laptops dial at once?

The smallest cluster that answers them is the target's own 30 nodes, with four cores each, and twelve load machines of eight cores, since ten were too few for a valid run.
