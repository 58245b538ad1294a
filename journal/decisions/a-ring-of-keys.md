# A ring of keys, in the file that every node already needs

Tokens, nodes' proofs, ZooKeeper's passwords and receipts are signed by a ring of keys in `cluster.key`, which nodes and commands reread. The file's first line stays for good, and keys only digests and cursors.

## The problem

Whoever had once held a node's folder could be any user for good. The only cure was a restore, which gave every customer a 401.

## The choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is the ring? | In `cluster.key` | A file of its own. If it went missing, a node would fall back to the stolen key. `cluster add` and `restore` would each have had to learn of it too. |
| Who carries a new key? | The operator | The gossip. A thief's node would be sent it. |
| How is a token's key found? | Each is tried, the signing one first | A `kid` in the header. Only one fixed header is ever parsed, old tokens have none, and a ring has two keys for a day. |
| How is a link's key found? | Its id begins the caller's nonce | A new greeting. A node of 0.3.0 could then no longer be told that its protocol is too old. |
| When do old links end? | One each half second after `use`, and any others at `drop` | All at `drop`, which would cut every node off at once. |
| Which tokens survive a restore? | Only customers', and only on request | All. A laptop learns of a restore from its token's issuer, and a lost revocation would let staff read at once. A customer gets no words before `confirm`. |

The first design left ZooKeeper out. Its password came from the same secret, and whoever has it can rewrite the roster. A member reads its passwords only when it starts, so it restarts at each change of the ring. No save waits for ZooKeeper.

A receipt lets a laptop write in another user's name, so its key has to change too. A receipt names only its cluster, and a node tries each key. That is only when edits are returned. Issuing one is still one HMAC.

## What it does not do

The key of checksums cannot change without rewriting every digest and vote. [The manual](../../docs/operate/keys.md#what-a-new-key-does-not-undo) says what that leaves to a thief who also has a valid token.

Nodes still need a rolling restart for new certificates. Only the commands that run for months reread `ca.pem`, and they do so when a handshake fails, so no timer is needed.

## Tests

`KeysTest` changes the key under a typist, a push customer and a follower. Its first run failed because we gave a running node the stolen file and expected it to leave ZooKeeper. Its session had been opened with the new key, and rightly stayed. The test now opens a session of its own with the stolen one.

The dashboard's queries are checked against a node's metrics. It has not been loaded into Grafana, and no Prometheus has evaluated the two alerts.

In [the trial of `purge`](purge.md#one-trial-by-hand), on six nodes with TLS and an overloaded machine, `add` and `use` took 10 s each and `drop` 5 s. During the first two no save was refused, and the worst took 301 ms.

Rereading the code, we found that `use`, `drop` and `purge` asked only the nodes in this folder's `cluster.json`, and learned of others seconds later. From an old copy of the folder they could have reported success without them. They now ask the running nodes who the members are.
