# Failover on real processes: busy is not overloaded

A laptop keeps a standby even if its node is busy, and a node's caution about false alarms follows how much it has to batch.
A paused rack then cost the full desk's worst key 0.13 s where it had cost 3.5 s, which still misses the target of 25 ms above calm.

## The problem

[Standing in](standing-in.md) had been judged only in the simulator, where a rack's pause cost 27 ms. Its first run on real processes cost **3.5 s**.
Work takes no time in the simulator, so no node there ever says `Busy`. At the full desk on six nodes every node says so all the time, and `Busy` turned
nearly all of the design off:

| While busy | So |
| --- | --- |
| A laptop dialled no standby | Whoever had used hers up in one failure met the next with none: 2.75 s to notice, and then a handshake. |
| A node waited 100 ms longer to suspect a peer | So many more keys piled up that the first failure cost 0.37 s. |
| A typist never insisted | Nothing helped on a lossy link. |

We found it by printing each move's reason and each key's wait. That also showed that **nearly all of `desk`'s "moves with no fault" are redirects**:
typists open another story once a minute, and follow it to its home. One run of 30 s had 722 of those, and no other move.

## The roofline

A healthy node stalls for its collector, so that calm's worst key is 25 to 60 ms. A peer cannot be suspected sooner without being wrong every second. Then a
save takes a vote, a pledge and a witness, which are three fsyncs in a row: 15 to 20 ms at the median, against 7. So about 25 ms above calm is the floor, and
leaves nothing for the burst of work, or for code that has never run.

## The changes

1. **`Busy` with a gap of 1 ms only adds 100 ms to the laptop's timeout.** A longer gap means overload, and still stops dials and insisting.
2. **A node's extra wait is four times its batching delay**, up to 100 ms. That is about 10 ms at the desk, and the old 100 near capacity.
3. **A laptop that a standby cannot serve moves only after 240 ms of unbroken silence**, and the standby's answer to a ping. Before, one false suspicion
   moved every laptop that was opening or uploading. The price is 200 ms more for those few in a real failure.
4. **A standby reminds readers to expect an edit**, with `Suspected`, at most 250 times a second for each node. A reader who then hears nothing pings, and then insists.
5. **Distrust on the laptops' word is renewed while it lasts**, and only the distrusted node's own keys count against it. It used to lapse, and the hot story's keys drowned it.
6. **Nobody waits for a node that has just come back**, or is sent to it, for as long as it was away, up to 5 s.
7. **A stand-in's stream to a crowd is half as frequent**, is encoded once, and starts 200 ms earlier.
8. **The Java laptop follows no redirect through a load balancer**, as the browser never did. That was `train`'s needless connection.

