# A private story that was opened came back private

**Found by** an independent tester, on three real nodes.

**How it showed.** `import` said 1 created, and a reporter got 404. We then found the opposite too: a private story with no list, imported under another id, was open to all staff.

**Cause.** An export wrote no access unless the story had a list, and so left the rest to the id.

**Fix.** An export gives an opened story the access `open`, and one that is still private a list with only its owner. An import gets 409 until its id has that access, which `import` sets.

**Test.** `ImportTest.privateStoriesComeBackSharedOpenedOrPrivateAsTheyWere`.
