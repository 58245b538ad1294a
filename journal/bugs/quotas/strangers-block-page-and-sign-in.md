# A stranger kept everybody from the editor and from signing in

**How it showed.** With 150 connections that did not read the editor's script, a journalist got 503
for it 16 times of 16. With 600 made-up sign-ins going, she could not begin one 9 times of 16.

**Cause.** All without a token were one user, for `queued_bytes` and for the places for sign-ins.

**Fix.** The editor's files are kept anyway, so they are sent 8 KB at a time and charged to nobody.
`SignInLimit` shares the places among addresses, and each address's part among the clients that it
names in `X-Forwarded-For`. So no list of balancers is needed: a caller who makes clients up divides
only its own part.

**Test.** `HostileCallersTest.strangersWhoDoNotReadTheEditorsScriptKeepNobodyFromIt`, and the three
floods in `SignInTest`.

**Cost.** More and smaller writes for the editor's files. Not measured. One client address has 8
sign-ins at the provider at once, where all together had 16.
