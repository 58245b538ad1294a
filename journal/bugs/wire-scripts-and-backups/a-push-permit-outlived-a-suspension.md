# A push permit outlived a suspension

**Found by** a reviewer of our limits, by reading. We have not staged it on a suspended machine.

**How it would show.** A deliverer's machine is suspended between asking for a permit and writing its post. The standby pushes a kill. The first wakes, finds its permit valid, and posts the killed words.

**Cause.** A permit's age went by the steady clock, which stands still during a suspension.

**Fix.** It must be young by the time of day too. If that clock jumps forward, a post is tried again. A machine whose clocks both stand still cannot notice.

**Test.** `PosterTest`, in which the time of day jumps while the post is signed.
