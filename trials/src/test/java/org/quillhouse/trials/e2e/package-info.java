/// End-to-end tests. They start real node processes, and use them as journalists, scripts,
/// operators and attackers would: through commands, HTTP and the laptop protocol.
///
/// Read `CrashTest` first. `LaptopUsers` drives laptops, `RawSocket` sends what no client would,
/// and `Eventually` waits for the processes.
package org.quillhouse.trials.e2e;
