# Without receipt keys, somebody who was added since the backup returns nothing

**Open, with no test.**

**Who found it.** An independent tester, with all three clients.

**How it shows.** The backup has the user as a reader, or not at all. His saved words stay on his laptop, and somebody whom the lost list had removed stays listed.

**Cause.** By reading: nothing proves his list, and a node takes an unproven one only from somebody who may write. An admin can set the list again.
