# Pages disagreed on undo

**Found by** an audit, which compared the pages.

**How it showed.** One said that it never undoes a colleague's change, and others that it may, with a card. The changelog said that none is refused, though one of a field that a colleague has changed does nothing.

**Cause.** None is on record.

**Fix.** All now say what editor.md does.

**Test.** None. No test compares what pages say.
