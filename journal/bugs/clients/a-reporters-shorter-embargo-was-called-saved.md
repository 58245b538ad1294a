# A reporter's shorter embargo was called saved

An independent tester found it on real nodes. The npm client took a reporter's earlier embargo, and `saved` resolved. It never counted.

## The cause

Only the page checked the role before it made the edit.

## The fix

The npm client refuses it too. A change that meets a colleague's later time on its way is still saved and passed over, as promised.

## The test

`npm-client.test.ts`, "a state or an embargo that would not count is refused".
