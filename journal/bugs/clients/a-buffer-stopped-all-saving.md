# Inserting a Buffer stopped all saving

An independent tester found it on real nodes. The npm client's `insert` of a Buffer threw. Later keys were taken and never saved.

## The cause

The replica trusts its types. It had opened a transaction by the time that the text failed, and later keys waited for its end.

## The fix

`ClientStory` checks the type of every argument of an edit, before anything changes.

## The test

`npm-client.test.ts`, "an argument of the wrong type changes nothing".
