# Refused stories kept others from being sent

An independent tester found it on real nodes. With 16 stories whose edits were refused for good, a browser never sent a seventeenth's.

## The cause

A tab has 16 places for stories that nobody has open, and each kept its place until it was saved.

## The fix

When a story needs a place, one that waits for somebody else gives its own up. It asks again after a minute, or when the token is renewed.
The places also count towards a connection's 1,024 subscriptions.

## The test

`copies.test.ts`, "stories that are refused keep their edits".
