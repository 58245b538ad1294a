/// The CRDT: edits, versions, runs, hold-back and their encoding.
package org.quillhouse.text;
