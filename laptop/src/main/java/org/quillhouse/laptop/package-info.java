/// The Java client library. A [LaptopPool] runs any number of [Laptop]s, and each opens [Story]s.
///
/// ```java
/// try (var pool = new LaptopPool()) {
///   var options = LaptopOptions.of(token, List.of("http://127.0.0.1:7400"));
///   Laptop ana = pool.start(Path.of("ana"), options).join();
///   Story budget = ana.open("budget").join();
///   budget.insert(0, "Hello");
///   budget.saved().join();
/// }
/// ```
///
/// An edit changes the laptop's own replica at once, with or without a network. The laptop keeps it
/// on its disk, and offers it to the cluster until it is saved, across failures and restarts (R8).
///
/// The protocol itself is in `sync.laptop`. This package adds threads, WebSockets and files. Tests:
/// `LaptopPoolTest`, `FolderStorageTest` and `LoopBalancerTest`.
package org.quillhouse.laptop;
