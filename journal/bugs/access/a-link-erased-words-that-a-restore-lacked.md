# A link that switched users erased words that a restored cluster might lack

**Found by** a developer, while fixing [a sign-out on an error page](sign-out-on-an-error-page.md).

**How it showed.** The last user's stories were erased, though the cluster was no longer the one that had saved them.

**Cause.** Only a running laptop knew that the cluster was another one, and a link is followed before the laptop starts.

**Fix.** A page with no laptop asks a node whether the token is of this cluster. It does not ask about a customer.

**Test.** `sign-out.test.ts`, "but not those that a desk which no longer knows her token".
