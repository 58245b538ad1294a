# What features are handed, and who decides access

Features get narrow interfaces in place of `Node`, and one `AccessPolicy` decides who may do what. Both were cut so that work on
restricted stories, audit and delivery need not edit the classes that carry keystrokes.

## The problem

24 files of the server imported `Node`. `Server` listed every feature's routes and meters. Roles and archivings were checked
separately on sockets, in five routes and in search. The one listener for changes could be replaced by a second caller, and it
reported durable edits, which may never be saved.

## The ports

The plan had three: `StoryReads`, `StatementLog` and `SavedChanges`. Listing each file's calls showed that a fourth was needed, since
many ask only where stories are and who can be reached. That is `ClusterView`. Membership and health still get the whole node, which
they steer or report on. Sign-offs and scripts' writes followed later, and needed two small ports more: `SignOffNews` and `WriteQuota`. `ModulesTest` now holds every feature to this.

`SavedChanges` is news and not a record. A node knows an edit to be saved only while the story is in memory, and learns it again
after each load. A stream that missed nothing would need a cursor on disk, on the keystroke's path. Search stays with durable
changes, because it indexes its own disk. Its one listener so far cancels scripts' abandoned writes.

## The policy

`decide(user, action, story)` gives a sealed answer, and each caller only words it. A route declares its action, and the router asks
again after a read, so a new route cannot forget that. The core has a snapshot of the archivings and HTTP has the live orders, as before.
One shared view would have put either a walk of the gossip map on each keystroke, or a delay on each request.

A search's answer is shared among users, so the policy filters it last. The index still leaves archived stories out by itself, or
they would use up the limit. A rule that differs by user will need more than that filter.

One answer changed: a PUT to a frozen story gets its 503 at once, and not after its time is up.
