# A held-up PATCH cleared a later embargo

An independent reviewer found it by reading, and testers staged it with a proxy. An editor's PATCH that cleared an embargo was held up. She repeated it elsewhere,
and later set a new embargo. The first try then arrived, and cleared that.

**Cause.** A PATCH did not say which value it replaced. The only guard was a timer, which sees the node's own stalls and not a proxy's.

**Fix.** The fields have an `ETag`, made from the ids of their changes, so an old tag never fits again. Making an embargo earlier needs it in `If-Match`, or gets 428.
Scripts that do so must now send the tag.

**Not covered.** The tag is checked, and then the edit is made, with no turn between them. Two editors' changes that cross in that moment both get 200, and
the field's usual rule picks one, as it does for two laptops.

**Test.** `DesksTest.onlyAnEditorShortensAnEmbargo`.
