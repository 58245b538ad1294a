/// The record of a fault run, and what the checker rebuilds from it. Start at [HistoryEntry].
package org.quillhouse.trials.faults.history;
