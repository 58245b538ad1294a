/// The Java client library. A [LaptopPool] runs any number of [Laptop]s, and each opens [Story]s.
///
/// ```java
/// try (var pool = new LaptopPool()) {
///   var options = LaptopOptions.of(token, List.of("http://127.0.0.1:7400"));
///   Laptop ana = pool.start(Path.of("ana"), options, new LaptopListener() {
///     @Override public void onSaved(String story, long edit) { ... }
///   }).join();
///   Story budget = ana.open("budget").join();
///   long edit = budget.insert(0, "Hello");
/// }
/// ```
///
/// An edit changes the laptop's own replica at once, with or without a network. The laptop keeps it
/// on its disk, and offers it to the cluster until it is saved, across failures and restarts (R8).
///
/// The protocol itself is in `sync.laptop`. This package adds threads, WebSockets and files. Tests:
/// `LaptopPoolTest`, `FolderStorageTest` and `LoopBalancerTest`.
package org.quillhouse.laptop;
