# A style, or a deleted column, split a table

**Fixed.** A reporter pressed Subhead in a middle row, added a column in the heading, and made the row a row again. The lower rows then stood under the wrong headings, with no card.
Deleting one of two columns did the same if the other had an empty cell. And "Delete the row" took one of three selected rows.

**Found by.** An independent tester in Chromium, and a reviewer who read `table-commands.ts`.

**Cause.** A table is consecutive rows, so any line that stops being a row makes two tables, and a command for columns reaches only one. An empty line is no row.

**Fix.** A paragraph style is refused if it would take some rows out of a table and leave others. A row that loses its last character with a column is padded, and if only one column would be left, the command is refused.
"Delete the row" takes all the selected rows, and "Delete the column" refuses a selection of several.

**Test.** The last tests of `pasted-rectangles.test.ts`.
