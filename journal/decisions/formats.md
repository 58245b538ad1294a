# Formats: a range for each, and an upgrade that is tested forwards

Each build states the range of versions that it understands of the protocol, its folders, backups and
ZooKeeper's entries, and refuses anything else with one message. Since 0.1.0 has no predecessor, the
upgrade test runs its real archive as the *old* side, and makes the new side from it with a patch.

## The problem

A reviewer restarted three nodes one at a time from one of our commits onto another. Both called
themselves protocol 1, although the messages had changed. The nodes logged about 1,240 lines such as
"there are bytes left over", one answered reads with 503, and `status` said that every shard had
three copies. Our golden files covered only the messages of laptops, and only those that somebody had
remembered to list. A new number would not have helped: a node demanded an equal one, so raising it
would have split the cluster and signed out every open page.

## How two builds agree

These options were reasoned about, not measured. None adds a byte or a branch to a keystroke.

| Option | Why not, or why |
| --- | --- |
| Equal numbers | Every change to a message stops the whole desk. |
| Tagged fields that a reader may skip | Each keystroke is larger, and a node that skips a field of a vote may count it wrongly. |
| A cluster-wide version that the operator raises last | It allows a rollback with the data, but needs a command and agreement, and laptops are outside it. |
| **Each connection takes the newest that both speak** | The first message has a range, and its answer a number. |

The price is that a folder is stamped with the newest version at the first start. So a rollback
across a change of that format refills the node from its peers.

A laptop takes a mismatch as a *retryable* refusal. In a rolling upgrade the next node may run
another release, and a permanent one would have shown "You are signed out".

`status` compares the ranges that the nodes report over HTTP, so it needs no working connection
between them. Those answers were read strictly, and one new field would have made an older `status`
show every upgraded node as down. Unknown fields are now ignored there.

Running the archive with one range changed at a time, and from the operator's side, showed two
mismatches that passed in silence. A node that could not read ZooKeeper's data left `status` green,
and `backup` from another release put its own number above the nodes' bytes. The test had missed
both: it changed all ranges at once, and only on a node.

## Where the other build comes from

| Option | Why not, or why |
| --- | --- |
| Build an earlier commit | It needs the history and the registries, and no earlier commit has ranges. |
| Check in old jars | They would be binaries of something that was never released. |
| Keep an invented protocol 0 in the product | Dead code, which proves only that a build can talk to itself. |
| A flag that changes only the number | The bytes would be the same, so a wrong choice of version would pass. |
| **Patch this build into the next** | The old side is the code that ships. The code for two versions is in the patch. |

[next.patch](../../trials/src/test/resources/releases/next.patch) speaks protocols 1 and 2. Its protocol
2 changes every reply, and every request between nodes, so that 0.1.0 cannot read them.

## What the test proves

`UpgradeTest` upgrades three racks of one node each, while six laptops of the old release type into
one story. Two more are offline with unsent edits throughout. One returns as it was, and the other is
upgraded and reads its old folder. It shows that:

- 0.1.0 offers and accepts a version so that a later release can fall back to it, as the caller and
  as the node that is called. No node counts a bad message, and upgraded nodes go on to protocol 2.
- Keys are saved at every step, also when the only running nodes are one old and one new.
- Every key is in the text once and in order, and all laptops and homes match.
- The old `status` follows the upgrade, and the old release refuses the upgraded folders.

A second patch shares no format with 0.1.0, and each mismatch is checked but the browser's, which
has tests of its own.

It does **not** show that a real 0.2.0 will be compatible: that release must run this test against
the archive of 0.1.0. It migrates no data, since only the folders' numbers change. No browser takes
part, and no shard moves. Nothing yet raises the version in ZooKeeper, which the first release that
changes those entries must add. [docs/formats.md](../../docs/maintain/formats.md#changing-a-format) lists the
bytes that no golden file holds.
