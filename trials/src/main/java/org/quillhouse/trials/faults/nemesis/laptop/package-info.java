/// The faults that are done to laptops, and by them. Start at [LaptopFaults].
package org.quillhouse.trials.faults.nemesis.laptop;
