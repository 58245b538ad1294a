/// The values that the CRDT is made of: edits, their authors and their ids. Start at [Edit].
package org.quillhouse.text.edit;
