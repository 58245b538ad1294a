# A paste has the plain text's words, and spells out the HTML's formatting

A paste takes its words from the clipboard's plain text, and then spells out in them what the HTML
says by formatting alone. Whatever has no text, or is a file that is not plain text, is refused and
changes nothing.

## The problem

A web page with 10⁶ litres was pasted as "106 litres". A footnote made 4,200 into "4,2001", a
struck-out price stood beside the new one, a list lost its numbers, each cell of a table became a
paragraph, and a `mailto:` link lost its address. A pasted picture deleted the selected words: "He is
not guilty." became "He is guilty." A dropped e-mail put its headers, with the sender's address, into
a history that nobody can edit.

## Options

| Option | Result |
| --- | --- |
| Render the HTML, and ignore the plain text | Not built. An earlier version did that for links, and joined "12" and "5" where a style sheet had kept them apart. It would also paste words that a class hides. |
| Find each formatted word by counting its occurrences, as links were found | Not built. A superscript "1" occurs everywhere, and each search is O(text). |
| Compare the two letter by letter | Not built. If the plain text has "1. 12 dead" and the HTML "12 dead", the "1" can match either. |
| Compare the two word by word | **Chosen.** If they have the same letters no diff is needed. Otherwise the `diff` library aligns up to 2,000 different words. |

`CopiedPage` says which letters each element holds, `AlignedText` finds them in the plain text, and
`spell-out.ts` has one line for each kind of formatting. If formatted words are not found, the plain
text stands and the user is asked to check it.

Struck-out words could be dropped or labelled. Dropping them loses "was £40" in silence, so they become
`[struck out: £40]`. Raised letters become `^(n)`, except the endings of ordinals: Word raises every
"21st" by itself.

A file is judged by its name or type, and not by its bytes: an e-mail is valid UTF-8. `FileReader`
decodes it, and handles byte order marks.

## A wrong guess

We expected a browser to adjust `start` when part of a list is copied. Chromium does not: items 3 and
4 come as a list that starts at 1, and our first version pasted them as "1." and "2.". That was a new
wrong fact, and only a trial with the real clipboard showed it. A table that is copied from the middle
of a row likewise lacks that row's first cells. The clipboard is the same as for a whole list or table,
so no rule can tell. Our second version kept the numbers and asked for a check. A tester then got "5." for item 7
of a list that starts at 5, and "2., 1." for the top of a countdown from 4, the latter with no warning.

Now a number is written only if the copy proves it: by words beyond the end that the list is counted from,
or by an item's own `value`. The price is that a whole list, copied with nothing before it, loses its numbers.
The page says so, and a missing number is plain to see where a wrong one is not. A paste that begins with a short
row still asks to be checked.

## Not tried

Real clipboards of Word, Excel and Google Docs. The tests imitate their classes and inline styles from
memory.
Firefox's real clipboard was tried once, outside the suite, and gave the same facts.
