# A balancer pays by the packet

A node sends a reader behind a load balancer at most one packet in 20 ms, and a standby withholds its
counts of a busy story. Without that, 1,260 laptops filled a balancer of 4 cores.
