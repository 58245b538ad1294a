# Access from before a loss grants nothing

Each access record is stamped with its shard's last restore or rebuild, and a story is closed to all but admins while a record with an older stamp stands.
`quillhouse confirm` then proposes the intersection of the old lists, and a person decides.

## The problem

After a loss, a node cannot know whether a list is the latest. Release 0.3.0 [guessed](lost-lists.md): it believed some laptops, trusted a returned grant if the story had not changed, and
stored *stand-ins* and *keepers* to bound the harm. Each fix of one case bred another. Six tests were expected to fail: a withheld handover, two readmissions, a returned promotion, words that could not come back without keys, and a made-up list.
All six have the same root. A grant that was taken back and one that stands reach the cluster as the same bytes.

## The rule

[R21](../../docs/maintain/design.md#r21-access-from-before-a-loss-grants-nothing) has it. Nothing is written at a loss: a record with no stamp is simply older than any.
So the rule needs no step in `restore` that could be interrupted, and it closes the stories of a cluster that an earlier release restored.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| What a returned record does | Replaces the surviving list | Readmits whoever a lost later record removed |
| | Closes the story always | An admin is needed for each laptop that comes late, though most lists only add people |
| | **Closes it, unless it gives everybody at least what a confirmed list does** | Chosen |
| What `confirm` intersects | The standing records | A returned record has replaced the backup's, so its grants would pass |
| | Every list that the story ever had | Drops everybody who was ever added |
| | **The standing ones, and those that stood before each return** | Chosen. A node saves a note of those before it takes a record. |
| Where a claim with no receipt is kept | In the story | Shows the names on a secret list to all who can read the still open story, and makes an unused id a story |
| | **In an internal story beside it** | Chosen |
| How an admin's record accounts for a claim | By the record's id | A demoted user who knows that id claims a false list under it, and the true one is then never asked for |
| | By the user and the id | Each member's laptop needs a `confirm` of its own |
| | **By a keyed digest of the content** | Chosen. Such a laptop sends that record again at every opening, which costs two round trips. |
| What `confirm` does with a claim | Ignores its list | An honest laptop's secret words come back to an open story |
| | **Goes by it, names the claimant, and has `--ignore-claims-by`** | Chosen. A list that is too narrow can be mended, and a leak cannot. |
| When proven words come back | Once the story is reopened | They would stay on one laptop for as long as the admin is away |
| | **At once, into the closed story** | Chosen. Only admins can read them. |
| How a member's laptop is told | A new message | Needs a new version of the protocol |
| | A retryable refusal alone | The laptop takes it for a sick node, and moves from one to the next |
| | **That refusal, and then a denial** | Chosen. A tab of 0.3.0 understands both. |

Search needed no new index at a loss, since the disk already had the last word on each row. Only counts skipped that question for stories that had been opened again, so those now have a term of their own.

## The oracle

`AccessAfterLossOracleTest` plays random lists, typing, one or two losses of three kinds, liars and orders of arrival, and follows each character.

| Code | Seeds | Failed | By a grant beyond the backup's list | By a made-up list | By a removal that did not count |
| --- | --- | --- | --- | --- | --- |
| Before, at 1b8ae8ff | 100 | 29 | 15 | 13 | 1 |
| After | 300 | 0 | 0 | 0 | 0 |

For the old code, `confirm` did nothing, and the check that a closed story is sent to nobody was off. The first version of the oracle took post-loss readers from the system's own
answer, and so found none of those 15. Running it on the old code showed that.

Its first run failed 7 of 120 seeds. Six were its own mistake: it missed a download that happened while it reopened another laptop.
One was real. After two restores without keys, a laptop has several unproven lists. The node noted one at each opening, so each needed a `confirm` of its own. It now notes them all.

## What it costs

- Members wait for an admin after every loss, also after a planned move.
- A lost grant must be given again by a person. One that comes after `confirm`, in a list that takes nothing away, is only in the audit.
- `confirm` took 71 s for 3,000 stories, in one run of `ClosedStoriesTest` with `-Dclosed.stories=3000`. One of its three nodes was down, and all shared four busy cores.

## Wrong guesses

- We expected to delete about 350 lines and add few. The guesses did go, but the notes, the proposal and the command are larger than they were. The access package, the laptops' admission and the command gained about 1,360 lines and lost 460.
- We took every name that the intersection drops for a lost grant. [Some are removals](../bugs/access/confirm-showed-a-removal-as-a-grant.md).
- We thought that a node always sees a laptop's lost record. [Twice it did not](../bugs/access/two-ways-past-a-lost-list.md).
- We first meant to let a laptop with a pending claim read the story. It would then hold one of the laptop's 16 places for checking stories after a restore, and could keep all others waiting. So it is turned away as from a closed story.
