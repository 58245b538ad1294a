# Three additions to the format of edits

An edit can now say that it is the start of several steps that belong together, an insert can start
one of a story's three texts, and a step can be an annotation. All three use bits that were spare,
so an ordinary keystroke costs the same bytes as before.

## The problem

Four faults each needed something that an edit could not say.

| Fault | What an edit could not say |
| --- | --- |
| A laptop that died in mid-upload left 261,952 of 1,500,000 pasted characters in the saved text. | "These steps are one action." |
| Two people typing in the headline got "Train derails near P deadorto, 12". | "This character belongs to the headline." A field was replaced whole. |
| One editor's "Checked" stayed in her browser, so every colleague was warned again. | "I have read this sentence, at this version." |
| 4 KB of repeated deletes froze a story, and 767 KB hung every browser that opened it. | Nothing: the format was enough, and the code that stored it was at fault. |

Java and TypeScript must agree byte for byte, so we designed the changes together, once.

## Options

None of these was built in order to be measured; they were compared on paper.

**Steps that belong together**

| Option | Why not, or why |
| --- | --- |
| Mark the boundaries only in the protocol's offers | A download is cut into pages and can break off, so a reader's disk could still hold half a paste. The boundaries must be in the history. |
| A "begin" step and a "commit" step | Each takes a step number, which ends the author's run of consecutive characters. Every paste would cost two more records. |
| A "more follows" bit on each piece | Pieces are cut and joined freely, so the bit would belong to every step. A receiver would not learn the size until the end. |
| **A count of steps in the first step's stamp** | Chosen. A stamp already belongs to one step and survives cutting. A node knows from the first part how much is coming. |

**The headline and the note to editors**

| Option | Why not, or why |
| --- | --- |
| A story of its own for each | Three subscriptions, three versions in a sign-off, and a headline that can be saved without its body. |
| Marker characters inside the body's tree | Every position in the contract would need an offset, and a delete could remove a marker. |
| **One root for each text, in one history** | Chosen. Only an insert at a root has to name its text; every other character is in its parent's. One version covers all three. |

**Checks, moved passages and, later, comments**

| Option | Why not, or why |
| --- | --- |
| A field for each check | Fields go into every sign-off, and only the latest value of each is kept in view. |
| A kind of edit for each use | Every new use would change both codecs and every node. |
| **One kind, an annotation, which the CRDT does not read** | Chosen. It has one bit that nodes do read: whether it takes an editor's role to make it. |

**Cost.** A compact form for repeated deletes would have made the attack cheaper. The bytes stay as
they are, and memory and time are made to follow the characters and pieces that really exist.

## The bytes

| Addition | Encoding |
| --- | --- |
| Steps that belong together | Bit `40` of a stamp's count byte: a varint follows in `sizes`, the number of steps from the stamped one that are applied together or not at all. Bit `80` stands for the usual count, which is the stamped edit's own length ([transactions](transactions.md)). |
| A root of another text | Bit `40` of the head of an insert at the root: a varint follows in `targetSteps`, 1 for the headline and 2 for the note. |
| An annotation | Bit `40` of the head of a field. Bit `80` says that it takes an editor's role. One string follows in `text`. |

[docs/encoding.md](../../docs/integrate/encoding.md) is the specification.
