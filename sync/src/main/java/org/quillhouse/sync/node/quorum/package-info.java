/// When an edit is saved ([WriteQuorum]), and when a read may be answered ([ReadQuorum]).
package org.quillhouse.sync.node.quorum;
