/// The simulator, fault runs on real processes, and benchmarks.
package org.quillhouse.trials;
