/// A laptop as a single-threaded state machine: its copies of stories, its disk and its way to the
/// cluster (R8, R9). [LaptopMachine] is the way in.
package org.quillhouse.sync.laptop;
