# A catch-up started over each time its line broke

An independent tester found it on real nodes. A Java laptop downloaded 6 MB of a 1 MB catch-up over 15 connections, and kept none.

## The cause

A laptop that has a copy gathers chunks for up to 4 s, to merge them once. It drops them with the subscription.

## The fix

After one such loss it merges every 200 ms, as a first download does, until it has caught up. So the first break can still cost 4 s of chunks.
Applying them at the break would keep those too, but would hold up the failover and the user's keys for as long as that took.

## The test

`LaptopKeepsEditsTest.aCatchUpGetsOn…`.
