# An address that nobody had verified could sign in

**How it showed.** By reading. With `email` as the user's claim, somebody at a provider that sends
no `email_verified` could take a colleague's name.

**Cause.** Only the boolean false was refused.

**Fix.** The claim must be true, as a boolean or as a string.

**Test.** `SignInTest.anAddressNamesAUserOnlyIfTheProviderHasVerifiedIt`.

**Cost.** An agency whose provider never sends the claim must choose another `userClaim`.
