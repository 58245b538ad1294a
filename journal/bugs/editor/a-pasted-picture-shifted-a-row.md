# A picture in a pasted table shifted its row

**Found by** an independent tester, with Chromium's real clipboard.

**How it showed.** A cell had an arrow described as "Increase", and then 4. The description took that cell, and the 4 stood under the next heading. In a list, a picture described as ✗ was dropped.

**Cause.** The plain text has a picture's description, but we read it from the HTML only if it touched the next word. So it belonged to no cell, and passed for a list's bullet.

**Fix.** A description is also read if the plain text has it more often than the page's own words do.
The next tester found that this had silenced the notice for a description that runs into a figure, so such a one stays unread. A bullet that is a picture now leaves its description in the item.

**Tests.** The first three in `pasted-pages.test.ts`.
