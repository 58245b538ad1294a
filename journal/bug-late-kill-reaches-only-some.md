# Open: an item that is killed as its embargo ends can reach only some customers

This is open. Every customer gets the kill, and the editor is told that it came too late.

**How it shows.** It was found by reading, and then staged. A node has found that nothing stops an
item, and is about to mark it "out". A kill is saved, and a second customer polls. The first customer
gets the item, and the second never does. By reading, a hold or an update does the same.

**The cause.** The second poll finds the item stopped and not out, so its cursor passes it for good.
It cannot tell that [the mark](bug-item-that-went-out-called-withdrawn.md) is on its way.

**A fix that is left to try.** File the item in the feed log again if it is found stopped after it was
marked out. No fix has been attempted.

**The test.** `LateKillTest` is expected to fail. WHOLE_FEED would report it in a fault run.
