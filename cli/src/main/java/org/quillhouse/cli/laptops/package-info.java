/// `quillhouse laptops`: the client library, driven by JSON lines.
///
/// A line goes from [LaptopsCommand] through [RequestDispatcher] and a laptop's [RequestQueue] to
/// [HostedLaptop]. Replies and events leave through [JsonLineWriter]. Tests: `LaptopsCommandTest`.
package org.quillhouse.cli.laptops;
