# A wrong `cluster.key` looked like ruined disks

**Found by** an independent tester, who stopped all nodes, replaced the secret and started them.

**How it showed.** `/ready` gave 200, every read failed, and each node logged that its stories were damaged.

**Cause.** The key of the stories' digests comes from the secret, so none matched. The node had also overwritten `digest-key`, so `inspect` called the stories damaged too.

| Option | Verdict |
| --- | --- |
| Compare the secret with `digest-key`, or with a fingerprint in the stamp | Folders from before 0.3.0 have neither. One flipped digit would keep a sound node from starting. |
| Compare it with `desk.id` | That names another secret in any restored cluster. |
| **Ask the stories** | Built. If `digest-key` differs or is missing, the node checks up to 64 stories under its secret. One match proves it right. With none it stops, and changes no story. |

A store with no stories takes any secret, so a node that was once started empty with a wrong one is not locked out. Its peers refuse it anyway.

The next tester found that a wrong key in the *operator's* folder had `status` call every running node down. It now names the nodes that turned it away.

**Test.** `WrongSecretTest`: with the file, without it, and with a damaged one.
