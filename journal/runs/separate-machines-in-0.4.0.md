# Ten desks and the full-size fault run, on the way to 0.4.0

One machine of 32 cores can drive five desks at most, and the full-size fault run fills it before any fault. So these questions need separate machines.

## The questions

1. What do ten desks wait for on 30 nodes, now that nodes have a beat, a larger heap and a bounded number of followers for a crowd? [Release 0.3.0's code](separate-machines.md#ten-desks-at-38992134) took seconds there, and nobody profiled it.
   Five desks on one machine cannot say, since they have nine nodes and no real network.
2. What does a rack's loss of power cost under that load?
3. Do copies match within five seconds at full size after a blackout or a lost disk, now that a home [catches up by bytes](../decisions/catching-up-by-bytes.md)?

The smallest cluster for these is the brief's 30 nodes, with four cores each because the network takes about as much CPU as the node. Ten load machines of eight cores were just too few for a valid run, so there are twelve.
