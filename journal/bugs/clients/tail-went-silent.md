# `tail` went silent when its folder failed

An independent tester found it on real nodes. After one failed write it printed nothing more, and never ended.

## The cause

A laptop whose disk fails disconnects for good, and `tail` did not listen for that.

## The fix

It exits with 1, and says why. Keeping its copy in memory would spare it the failure, but needs a second kind of storage.

## The test

`WatchersTest.tailSaysThatItsFolderHasFailed`.
