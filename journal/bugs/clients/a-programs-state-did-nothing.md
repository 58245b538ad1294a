# A program's state was saved, and did nothing

An independent tester found it on real nodes. `setField("state", "draft")` after an earlier run's hand-in left the story ready. So did an editor's `"spiked"`.

## The cause

The npm client wrote the raw field. A take-back must name its hand-in, and a spike is an annotation.

## The fix

It calls `Story.setState`, as the page does. What could not take effect gets a `RangeError`.
The Java client had the same fault. It takes back each hand-in, and refuses a spike, which it has never made.

## The test

`npm-client.test.ts`, "a program's state takes effect", and `LaptopPoolTest.aDraftTakesBack…`.
