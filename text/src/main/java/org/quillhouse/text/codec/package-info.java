/// Edits as bytes, as `docs/encoding.md` specifies them. Start at [Batch].
package org.quillhouse.text.codec;
