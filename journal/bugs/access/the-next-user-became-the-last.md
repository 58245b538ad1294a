# After a switch of users, the next one became the last

Every change of user now ends the provider's session. The provider must also ask who is there, unless the present user was the last to sign in at it. A user who came by a link is therefore asked once.

**How it showed.** An independent tester found it. Dara signed in at the provider, and a link switched the browser to Ben. When Ben signed in again, the provider made him Dara without a question.

**The cause.** Only the button **Sign out** ended the session, and the page demanded a new login only while nobody was signed in.

**The test.** `providers.test.ts`, "a link that switches users…" and "a provider that cannot end it…".
