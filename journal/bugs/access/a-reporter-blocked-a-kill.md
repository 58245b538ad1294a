# A reporter blocked a kill

A reporter may now restrict only a story that is theirs alone. Whatever the list says, an editor may stop an item that is out or that they signed (`OutsidersView`), also from the page's notice of a denial.
The first rule alone would not do: a reporter who manages a list can remove the editor after the release.

**How it showed.** An audit of the journal found it. A tester staged it: one PATCH of the slug let a reporter restrict a released story to himself, and the editor's kill got 404.

**The cause.** Anybody who had written in a story could restrict it, and the list governed holds and kills like any other sign-off.

**The test.** `RestrictedStoryTest.aReporterRestrictsOnly…` and `anOutsiderStops…`, and "an editor who is left off the list" in `restricted-story.test.ts`.
