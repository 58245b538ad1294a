# A Firefox test clicked a button as it moved

The test now waits until the colleague's face is in the top bar before it clicks History. Nothing that
it asserts has changed.

- **How it showed.** In one run of the suite of four, `firefox.test.ts` waited 30 s for a button of the
  History dialog, which had not opened.
- **Cause.** About 200 ms after that point of the test, the colleague's face appears, and moves the
  button of 32 pixels by 22. That was seen in five runs of five, and it no longer moves after the wait.
  Puppeteer clicks at coordinates. That this click missed is inferred: the failure was not seen again.
- **Cost.** None.

The buttons [no longer move](top-bar-buttons-moved.md), and the wait is gone again.
