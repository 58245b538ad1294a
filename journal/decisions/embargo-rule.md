# One grammar, one rule and one clock for an embargo

A value that is no time never replaces a time, and the page saves only a date that its user has finished. Every decision goes by the cluster's time.

## The problem

Independent testers found five ways to lift or misread an embargo (`bugs/embargoes`). The field was a free string with four parsers, the page had a fifth
spelling of its own, and three decisions used the node's own clock.

## The grammar

A strict RFC 3339 parser was our first thought. It would have turned stored embargoes such as `…T24:00:00Z` into no embargo. So the grammar for stored values is
exactly what `Instant.parse` took, and the browser has its own arithmetic for it, since browsers' parsers differ. Only the years of new input are limited.

## A value that is no time

| Option | Result |
| --- | --- |
| It stands and blocks sign-offs, while reporters are judged by the last time | Safe, but every reader of the field needs two values. |
| It is always passed over | A stored "tomorrow 6am", which blocked its story, would silently become no embargo. |
| **It is passed over if a time stands, and otherwise blocks** | One value. No stored story goes from blocked to having no embargo, though one whose last time is past can now be sent. |

## When the page saves

| Option | Result |
| --- | --- |
| At each key that gives a whole date | A reporter's 9 PM sticks on the way to 9 AM, and an editor's January lifts the embargo on the way to December. |
| After a pause | The same for a slow typist: a timer in place of a fence. |
| On Enter, or on leaving the field | An editor who types an embargo and stays in the field has protected nothing. |
| **The same, but an editor's later time at once** | Whatever is saved early lets nothing out, and can be taken back. |

The cost is that half of a date now blocks only its own page's sign-off. Colleagues go by the old embargo until the date is finished, and the page says so.
Three browser tests demanded the old behaviour, and now demand this.
