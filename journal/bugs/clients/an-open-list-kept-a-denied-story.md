# An open story list kept a denied story

An independent tester found it, from a report about another product. A story was restricted while a reporter had the list open. When his line dropped, the list showed him its words again.

## The cause

The list looked for denied copies only once, when it first connected.

## The fix

It asks about a copy when the story's row goes, and about every copy each 15 minutes. Asking about all of them twice a minute would be 14,000 requests a second from 4,200 laptops with 100 copies each.

## The test

`restricted-story.test.ts`, "a copy is erased when its story leaves the open story list". The rounds have no test.
