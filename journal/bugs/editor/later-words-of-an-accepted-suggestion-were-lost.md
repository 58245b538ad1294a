# Words typed after the accepted wording were lost

**How it showed.** Offline, the writer of " He denies it." pressed Backspace and typed on. An editor accepted the earlier form. The later words vanished, under
"Saved".

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Only words that followed the whole accepted wording were kept.

**Fix.** The rest is the difference between the accepted passage and the wanted one. It is worked out from the stored threads, so a reload does not lose it.

**Test.** `exact-suggestions.test.ts`.
