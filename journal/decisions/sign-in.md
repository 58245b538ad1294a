# Signing in, and being shut out

At sign-in a node trades the identity provider's token for one of our own, which any node can check
by itself. A revocation spreads by gossip on the nodes' own connections, so it reaches a returning
node before that node can answer for a story.

## The problem

The agency has a provider, and wants its users and groups to count here, and a user who is disabled
to be shut out. But a token is checked on the core thread, when a rack's laptops all come back at
once; any node may get any request; and neither the provider nor ZooKeeper may be needed for a
keystroke. The options that lost below were thought through and not built, so they have no figures.

## Whose token a laptop carries

**Ours, traded for the provider's at sign-in.** With the provider's own, each node would need its
keys at each start, and an RSA check for each connection. As it is, the provider can be down for
hours. The price: disabling a user there does nothing here until their token ends or is revoked.

## Where a sign-in waits while the browser is away

| Option | Why not |
| --- | --- |
| In the node that began it | The callback may land on another. |
| In a sealed cookie | It would be our only cookie, and bring CSRF to an API that has none. Two tabs would overwrite each other's. |
| **In the tab's `sessionStorage`** | Chosen. Nodes keep nothing, so unauthenticated callers cannot fill them. |

The nonce is a hash of the PKCE verifier, so there is one secret to keep, and a stolen code fails
even at a provider that ignores PKCE.

A user who is signed out in mid-story signs in again in a second window. Leaving the page would
usually be safe, since edits are in IndexedDB; but not when that has failed, which is when it
matters.

`sign-in.json` is read at each sign-in. A start then loads neither it nor the library, and a new
client secret needs no restart.

## How a revocation travels

| Option | Why not |
| --- | --- |
| ZooKeeper | It must work without. |
| Nodes poll each other over HTTP | Our first plan. A node that comes back is ready before its first poll, and would serve the revoked user. Waiting for the poll slows every start. |
| A replicated story | Every node would keep it open for ever, and would still have to wait for it at a start. |
| **Gossip on the nodes' own connections** | Chosen. A node cannot answer for a story without hearing from another (R10), and the list arrives before that reply. An empty list costs nothing. |

A node posts its list only once it has fsynced it, so the flood that spreads a revocation also
confirms it.

There were two things that we had not foreseen. An HTTP read is let in *before* it waits for the
homes, which is when a returning node hears the news; so the router checks a read's token again
before it answers. And a token tells only the second of its issue, so `revoke` waits for the current
second to end before it returns, or a token made straight afterwards would be void.

## What is left

- A node that has not heard takes the user's edits, and they may be saved later.
- A revocation compares two clocks. A token from a machine that is ahead survives if it was issued
  within that error.
- If every node that has a revocation is down, the others do not know of it.
- The test provider cannot issue an expired ID token in a well-formed answer (its `expires_in` goes
  negative), so that one check of the library's is untested here.
