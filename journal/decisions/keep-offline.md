# A story is kept offline by opening it and closing it

Every five minutes a page lists the user's latest stories, and opens those that have changed, and those that the user keeps, one at a time. The
laptop already stores whatever it opens, so this needed no message and no storage format.

A reporter in a courtroom found even their own unopened stories blank, and wrote a second headline beside the first.

| Option | Result |
| --- | --- |
| Subscribe to all of them | Always fresh, but 4,200 laptops would hold 126,000 subscriptions, and each key would go to people who are not reading. |
| Fetch their text over HTTP | A text has no ids, so it cannot be edited and merged. |
| Open, wait until live, and close | **Chosen.** A round is two lists, and an open for each story that changed. |

Loading a big story takes the tab's one thread for some hundreds of milliseconds. So a story's page fetches only when it is hidden, or after 30 s without a key.
A first key can still meet a load that has just begun. A worker would avoid that, at the price of a second laptop in each browser.

How fresh each copy is lives in `localStorage`, and not in the story's header, which would cost a durable write each minute. So a crash just after a fetch can leave a copy older than it says.
These costs are worked out, and have not been measured on a cluster.

## A second person's try at breaking it

A reporter on a phone's viewport opened only the list, kept one story, and went offline. Their own story, one assigned to them and the kept one all opened
and could be formatted. A fourth said that it was not on the laptop, and a restricted one had not been fetched. Nothing was wrong.
