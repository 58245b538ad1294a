# Nodes and laptops have separate versions of the protocol

Nodes agree with each other on one range of versions, and with laptops on another. So a release can change what nodes say and store, while open tabs go on saving.

## The problem

Release 0.4.0 stamps access records with the last loss, and puts new entries into ledgers. No message changed its bytes, so no golden file failed, and the protocol kept its number.
Reading the changelog's steps, we saw that they allowed a node of 0.3.0 beside one of 0.4.0. The old one would have been sent records that it does not understand, and would have served a story that the others had closed.
We did not stage that.

| Option | Verdict |
| --- | --- |
| Tell operators to restart all nodes together | One that is forgotten, or is down that day, would join later. |
| Raise the one range to 4, as 0.3.0 did | Every open tab would stop saving until its user reloaded. An independent tester named that as a pain of the last upgrade. |
| Speak 3 to 4, and keep new records from old nodes | That is code for old programs only, in the part that decides who may read. |
| **A range for laptops, and one for nodes** | Built, in ten lines. |

`ProtocolFormatTest` now also holds each message of 0.3.0's laptops to its bytes, whatever the nodes' protocol becomes. `UpgradeTest` covers nodes with no version in common.
