# A customer's cursor named restricted stories

**Found by** an independent tester, with two homes of some stories down, on unchanged nodes of 0.4.0.

**How it showed.** Restricted stories were released under embargo and killed, so nothing of them was ever out. Read as base64, a customer's cursor had their ids.

**Cause.** A cursor spells out the delayed items that it is owed. It was signed and not encrypted.

**Fix.** The cursors of `/api/wire` are encrypted with AES in counter mode, with the signature for the counter. Each base64 digit becomes another, because an ordinary second encoding would add a third and break the promise of 8,000 characters. The cursors of deliverers, which are admins, stay plain, since a restored cluster must read them without the old key. So a plain signed cursor is still taken, and with it those that customers have stored.

**Test.** `ConfirmTest.aLostKillIsRepeatedBeforeAnyWordsGoOut…` decodes a cursor that is owed two items.
