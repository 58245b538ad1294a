# A denied story was "Catching up", and two things did not fit a phone

**Found by** an independent tester.

**How it showed.** The page of a story that its user may not open said "Catching up" for ever. At 360 pixels a released story's footer was 39 pixels too wide, and a name in the access dialog had room for three letters.

**Cause.** The save state knew nothing of denials. The footer could not wrap, and the name's box took only what was left of its row.

**Fix.** It says "No access". Both rows wrap. The fields' labels have grown from 10 to 12 pixels.

**Test.** `holds-and-phones.test.ts`, its last two tests.
