/// `quillhouse bench text`, and the typing that other benchmarks share with it.
package org.quillhouse.trials.bench.text;
