# `inspect` called every story damaged between a restore and the node's first start

**Who found it.** The suite, an hour after `inspect` began to check digests. No release had it.

**Cause.** `restore` claims each folder under the secret that `init` made, and then writes the stories under a new one. The folder kept the first secret's key for `inspect`.

**Fix.** `restore` notes the new key before it writes a story.

**Test.** `ArchiveTest.aStoryThatNoNodeCanLoadIsReadFromTheDisks`.
