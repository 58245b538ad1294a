# Digits that touch in a paste are joined only if they were drawn alike

Digits on the two sides of an element's edge become one number only if the copy shows that they had the same size and height. If one was clearly raised or lowered
it is spelled so, and in every other case the paste puts `[?]` between them and asks.

## The problem

Three rounds of fixes each guessed which figures a page had raised, and each traded one wrong figure for another. A footnote that was a link turned 4,200¹ into 4,2001.
A fix for that joined cents to their dollars. Firefox copies classes without their style sheets, so there 10⁶ became 106, with only a notice that could be dismissed.
Every guess had two outcomes, raised or joined, and both change a number when they are wrong.

## The options

| Option | Verdict |
| --- | --- |
| More cases for what is raised | Tried three times. The clipboard has no layout. |
| Lay the copy out in a hidden frame, and measure | The page's security policy forbids inline styles, and Firefox's copy would still lack its sheets. |
| Refuse the paste | One doubtful price would cost a whole article. |
| A notice alone | That was the old way. The wrong figure was saved, and a colleague could send it. |
| A space between the two | "10 6" can pass for what the source said. |
| **A third outcome: keep them apart with a mark, and ask** | Built. |

`moved-figures.ts` works out a *look* for each run of text: its size, its height, and whatever else may have moved it but cannot be computed, such as a transform or a class with no rules.
It looks at no element's name, which was the cause of the link's and the bold figure's faults. A shift counts as clear from a sixth of the font's size. That is the one threshold,
and being on its wrong side only asks where it might have known.

One piece of detection remains. Chromium and WebKit put every rule into the copy, which shows in a default that only they write. There a class with no style does nothing. Without that,
each search highlight inside a number would get a mark.

## What it closed

Five browser tests failed before the change and pass after it, three of them former expected failures. They have 20 cases of figures, most through Chromium's real clipboard.
The tests imitate Firefox's copies, and none was pasted from a real Firefox.

The rule also closed a case that nobody had listed: smaller cents on the line, as in `$19<small>99</small>`, had become $1999.

A figure that Firefox's missing sheet struck out is still pasted as a plain one if it touches no other. Nothing in the copy tells it from any other word with a class.
The page [now asks about every such paste](../bugs/editor/firefox-pasted-a-struck-price-as-plain.md).
