# Two undos flattened a figure

**How it showed.** A user deleted 10⁶, deleted the words around that spot, and undid both. The story said 106. Undoing bullets over a paragraph and a numbered item also took the item's number.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** An undo looked for its deleted words where their tombstones stood, and an earlier undo had typed its copy beside those. In the second case, the patch for one paragraph ended after its line break, and so took in the next.

**Fix.** An undo inserts all that its step deleted and had not itself typed, in the story's order. So the two are matched by counting characters, with no positions. A paragraph that is split off again has the style that its earliest cut recorded, and any other that of its first old character. A paragraph's patch leaves out the line breaks at its ends.

Storing positions with each step was considered and dropped: CodeMirror maps them wrongly when it joins keys into one step. The seeded test then found three more faults in joined keys, all of paragraph styles. One costs something: a key that joins two paragraphs of different styles now begins a new undo step.

**Test.** `formatted-undo.test.ts`. In 1,000 random sequences, every undo and redo must give exactly the earlier text and HTML.
