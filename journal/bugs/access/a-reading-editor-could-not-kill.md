# An editor who could only read a story could not kill its live item

**Found by** an independent tester.

**How it showed.** An update waited under embargo. His kill followed that, as the latest, and got 403.

**Cause.** Only the sign-off that he named was judged, and that was not out.

**Fix.** The whole item is judged.

**Tests.** `OutsidersViewTest`.
