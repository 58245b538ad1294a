# A watcher heard nothing once it was put back on a list

An independent tester found it on real nodes. Its `open` with `watch` succeeded, and no `changed` event came.

## The cause

A denial closes the story and drops its watchers. `HostedLaptop` still had it as watched.

## The fix

It keeps one printer for each story, and passes that to every `open`. A story takes each watcher once. The erasing also takes the torn ends of the copy, which it had left.

## The test

`WatchersTest.aWatcherWhoIsPutBack…`.
