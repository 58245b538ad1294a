# A sign-out leaves no address and no provider's session

Each entry in a tab's history records whose it is, and a page that loads for anybody else goes to the
desk. Signing out also visits the provider's `end_session_endpoint`, and the next sign-in has
`prompt=login`.

## Addresses

After a sign-out each tab reloaded its own address, so the next user got the last one's search and story.
Sending those tabs to `/` would miss Back, and tabs that the browser had discarded. One check at each load
covers all three.

The browser's own list of visited pages still has the addresses, and any sign-in link. No page can erase
it. We considered refusing a token that was signed out in this browser. But a link must sign in a browser
that has no user, and it may be the only way back to unsent edits. `quillhouse revoke` ends a link.

## The provider

Its cookie signed the next person in as the last. `prompt=login` alone can be taken out of the address by
hand. The provider's sign-out alone cannot be reached offline, and not every provider has one. So we do
both. Asking at every sign-in would have been simpler, but would end single sign-on for those who never
share a computer.

A node keeps nothing of a sign-in, so it gives the browser the sign-out address with the token.
