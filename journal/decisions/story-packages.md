# Splitting a story by job, and messages by family

One story's code is now five packages that call only downwards: serving, saving, following, copying
and memory, which `HostedStory` joins. Messages come in three families with their own files and
ranges of tags, and neither change altered what a node does.

## The problem

Work on the keystroke, on bulk copying and on access would all have edited the same classes. A review
of a18607f3 found that 18 of the 23 classes in `sync.node.story` formed one cycle, and reached through
`HostedStory`'s fields 233 times. `Subscriber` had 43 fields for laptops, standbys, guests and homes.
What "copied" means was in `Upstream`, and its rules were in `Equivocations`, whose name suggests only
forgery. Tags were bare numbers from 1 to 107, written twice in Java and once more in TypeScript.

## The order of the packages

| Option | Verdict |
| --- | --- |
| Move the files, and hand each part an interface with all that `HostedStory` has | The cycle would only be hidden. Not built. |
| Saving at the bottom, with interfaces for the homes, the audience and the rules of copying | Our first sketch. Saving asks the rules of copying about ten things, and they ask it two, so most calls would have gone up through interfaces. Not built. |
| `Upstream` inside copying, for four packages | It also forwards keys and carries votes, so the keystroke and bulk work would share it again. Not built. |
| **Serving, saving, following, copying, memory** | Chosen. Calls go the way that a key does. |

The two things that copying needed from above moved down: the tally of objections to `quorum`, and
taking no side in a fork to `CopyRules`. Whether a home is in sync for a story moved from `Voter` to
`StorySync`, beside the proofs that decide it. A later way of moving edits in bulk can replace
`PeerDownload` and leave `CopyProof` alone.

`Subscriber`, `Upstream` and `PeerDownload` each have one enum for their life cycle. `Upstream` keeps
three flags that are no stage of its life: whether the peer is in sync, and a probe and a relay that it owes.

## The families

The laptop's messages stayed in `Request` and `Reply`, since nodes open and follow stories with the same
ones, and about 150 files use that package. `Incompatible` is 31 and `Greet` is 32, and neither may ever change.
So the laptop family has 1 to 31 and goes on at 128.

## Evidence and cost

| Change | Seeds | Steps, before and after | Fingerprint before | After |
| --- | --: | --: | --- | --- |
| Families | 60 | 975,471 | b5efac61046a677a | 2afad71fa7ee289f |
| Packages | 300 | 5,305,923 | 3c096bc9e6446381 | 3c096bc9e6446381 |

The families changed the tags, and so the bytes of the messages. The eleven planted bugs that touch the
moved classes or the sessions were run again, and each was caught.

The largest class went from 781 lines to 479. The total grew from about 5,600 lines to 7,500, which is imports,
constructors, interfaces and the methods by which `StorySaver` and `HostedStory` pass calls on. We did
not time a keystroke before and after. One thing differs: a node that sends `Upload`, which no node does, now
loses its connection.

`EditAdmission` still takes ten arguments, and still asks whether a sender is a laptop. One path for both
kinds is what makes a home check an edit exactly as the first node did, so we left that.
