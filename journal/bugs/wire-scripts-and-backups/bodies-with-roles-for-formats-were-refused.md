# Valid ninjs was refused because its roles named formats

**Found by** an independent tester, on three real nodes.

**How it showed.** Five of IPTC's examples got 400, since their bodies have roles such as `text` and `xhtml`.

**Cause.** Different roles were taken for different texts, such as a summary.

**Fix.** A role that names a format counts as none. Bodies with other roles serve if they have the same words. We did not simply choose by type, since a summary in HTML would then beat the story in plain text.

**Test.** `NinjsReaderTest.bodiesWhoseRolesOnlyTellTheirFormatsApartAreOneStory`.
