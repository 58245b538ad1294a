/// `quillhouse faults`: real nodes and laptops under a desk's load, while things go wrong.
///
/// This package sees the product only as a customer does: through its commands, HTTP and the
/// laptops' JSON lines. It makes the record, and `check` judges it.
package org.quillhouse.trials.faults;
