/// Every edit of one story, by author, with its causal order. Start at [History].
package org.quillhouse.text.history;
