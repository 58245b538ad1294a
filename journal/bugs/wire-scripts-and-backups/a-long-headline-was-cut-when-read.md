# A long headline was cut when it was read

`GET .../headline` now gives all of the headline. It used to stop at 16,384 characters without saying so.

- **Found by** a tester, who read the code. Five laptops that each wrote 4,000 characters offline showed it.
- **How it showed.** The tag was that of the cut text, so every PUT with `If-Match` got 412, and no careful
  script could mend the headline.
- **Cause.** The route used the fields as a sign-off sees them. There the cut is harmless, since a headline of
  over 4,000 characters is refused.
- **Test.** `HttpPutTest.anOverlongHeadlineIsReadWholeAndItsTagLetsAScriptMendIt`.
- **Cost.** None. It is the same walk, and its memory was counted already.
