# Kills that were lost with a customer's URL

A customer whose URL was taken away and given back never got most of the kills that it was owed. A permit now names the customers that it decides for, and a deliverer keeps what is owed to any other.

## How we knew

An independent tester added the round `url-taken-away` to the check of the promises. A customer had 20 items, and its receiver began to answer 503. The items were killed, and the operator took the URL away and later gave it back.
In three turns the customer got 2, 4 and 3 of the 20 kills. No node had to fail. That broke promise 32.

## The causes

A permit listed its targets, and said that everybody else was to go without. A customer with no URL is no target. The deliverer drops such a customer's pusher within half a second,
but in that time the pusher took each permit for a refusal, emptied its outbox, and moved its saved place past the kills.

The same mistake stood in the claims. A claim can be for "all but" some customers, and those were drawn only from the customers with a URL. So a claim covered a customer that had none,
and the next deliverer believed that it had been posted that revision, and left out the earlier ones. In one run those were a correction and a hold.

## The rule

Silence about a customer decides nothing. A permit is final only for the customers that it names, or if the revision is for nobody. A claim leaves out every customer with a record that is not ready.

We could have named the customers without a URL instead. That list is usually shorter, but it would miss one whose record is gone.

Three cases in `PushPermitsTest` failed before the fix. The delivery simulation had missed both causes, because its customers always keep their URLs.
