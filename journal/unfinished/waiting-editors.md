# Waking waiting editors only for news

`waiting-editors.patch` builds, and `bench desks` has run with it. No test has. It does three things:

- A partial or refused count of all desks no longer wakes every waiting editor at once ([why](../decisions/desks.md#waiting-instead-of-polling)).
- Back restores the list's position. Without the patch the page scrolls the window, but it is `.home` that scrolls, so nothing happens. The cure has not been seen in a browser.
- A denied story no longer also says "You can write in it".

Next: run `DesksTest`, `story-state.test.ts` and `restricted-story.test.ts`, and then find the cause of the benchmark's worst case of 8 s.
