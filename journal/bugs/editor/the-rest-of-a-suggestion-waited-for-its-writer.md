# The rest of a suggestion waited for its writer

**How it showed.** Offline, a reporter went on typing a suggestion while its first wording was accepted, and left the story. The longer wording arrived, and its thread said that it could not be accepted.

**Found by.** An independent tester, in Chromium.

**Cause.** Only its writer's open page made the rest into a new suggestion.

**Fix.** The thread says that an earlier wording was accepted, and offers **Suggest the rest** to anybody who may edit. That suggestion is in their name, since nobody can write in another's. It keeps the first one's base, so accepting it can open a card needlessly.

**Test.** `exact-suggestions.test.ts`, "after an early acceptance".
