# Whose upload gives way

A full node discards an upload of the user who has had most memory for longest, counted in powers of two. Among equals, those who lost an upload first go first.

## The problem

[A turn of two minutes](../bugs/quotas/slow-uploads-starved.md) starved slow lines, and let an upload that never ends hold up others.
A node cannot tell those two apart while they last.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep a place while the upload keeps a least rate | At 128 kbit/s, somebody who sends most at once and then trickles holds the room for minutes. |
| The user with the least use goes first, exactly | Equal slow uploads overtake each other for ever. |
| Levels by the age of one upload | A user with one quick upload after another always beats a slow one. |
| Room of its own for the head of the queue | 48 MB more, and that place can be kept for ever too. |
| **Levels by the user's memory times time** | The largest upload leaves the first level after 2 s. Each level is twice as long as the last, so any upload fits into one in the end. |

## What it costs

A slow crowd starts over at each level that is too short for it. Forty pastes of 1,024 s each took 9,988 s, where perfect turns would take about 6,000.
A user's use is forgotten after ten minutes with no upload. Until then, one who has sent much goes last.
