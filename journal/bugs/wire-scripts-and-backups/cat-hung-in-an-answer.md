# `cat` waited for ever if its node stopped in the middle of the answer

**How it showed.** `cat --timeout 5s` was still waiting after 45 s, with a healthy second server.

**Cause.** A request's timeout covers only the headers, and closing the client waited too.

**Fix.** It goes on to the next server once nothing has come for 5 s.

**Test.** `StoryTargetTest`.

**Cost.** None.
