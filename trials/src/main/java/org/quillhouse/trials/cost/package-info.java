/// `quillhouse fuzz`: searches valid edits for those that cost the most for each byte sent, on the
/// nodes' real core and in both clients' replicas.
package org.quillhouse.trials.cost;
