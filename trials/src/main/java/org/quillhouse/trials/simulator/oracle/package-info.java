/// What knows the right answers, and checks each message against them. Start at [Oracle].
package org.quillhouse.trials.simulator.oracle;
