/// The cheapest WebSocket that we can make, for the relay and the light laptops.
package org.quillhouse.trials.bench.socket;
