/// The vocabulary of subjects. Tests, in `trials`: `DesksTest`.
package org.quillhouse.node.topics;
