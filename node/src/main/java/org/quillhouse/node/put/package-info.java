/// A *put* makes a story's text or headline equal to a given one, and can be repeated however the
/// last try ended. `quillhouse put` runs one on its own laptop, and HTTP's PUT on one in the node.
///
/// Start at [PutAttempt]. It is idempotent, by a protocol ([PutLog]) that relies only on R5 and
/// R10. [PutRoutes] is the HTTP side. Tests: `PutAttemptTest`, `TextDiffTest` and `HttpPutTest`.
package org.quillhouse.node.put;
