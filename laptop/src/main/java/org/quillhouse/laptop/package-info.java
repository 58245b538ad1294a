/// The Java client library. A [LaptopPool] runs any number of [Laptop]s, and each opens [Story]s.
///
/// ```java
/// try (var fleet = new Fleet()) {
///   var options = LaptopOptions.of(token, List.of("http://127.0.0.1:7400"));
///   Laptop ana = fleet.start(Path.of("ana"), options, new LaptopListener() {
///     @Override public void onSaved(String story, long edit) { ... }
///   }).join();
///   Story budget = ana.open("budget").join();
///   long edit = budget.insert(0, "Hello");
/// }
/// ```
///
/// An edit changes the laptop's own copy at once, with or without a network. The laptop keeps it on
/// its disk, and offers it to the cluster until it is saved, across failures and restarts.
package org.quillhouse.laptop;
