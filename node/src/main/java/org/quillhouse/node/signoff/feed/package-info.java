/// Sign-offs as they are stored, and the feed that lists them for wire systems. Start at [Feed].
package org.quillhouse.node.signoff.feed;
