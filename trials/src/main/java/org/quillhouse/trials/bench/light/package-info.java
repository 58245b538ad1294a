/// Laptops that cost a node what real ones do, and their own machine a small part of that. Start at
/// [LightLaptop].
package org.quillhouse.trials.bench.light;
