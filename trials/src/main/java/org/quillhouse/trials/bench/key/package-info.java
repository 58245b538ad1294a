/// `quillhouse bench key`, which measures what a key costs the nodes' own code, with no sockets,
/// disks or threads. Its counts are the same in every run.
///
/// Start at [KeyBench]. A [TypingScene] gives each [TurnNode] its turns, and has [BareTypist]s
/// type.
package org.quillhouse.trials.bench.key;
