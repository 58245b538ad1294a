# A laptop was denied before it had returned its words

**Found by** nobody on record. It followed [the fix for a removed user](a-removed-user-returned-his-grant.md), before any release.

**How it showed.** That is not on record. A laptop that is denied may not come back.

**Cause.** The node turned an outsider away as soon as his lost access records were back.

**Fix.** It lets him return his words first.

**Test.** None was added.
