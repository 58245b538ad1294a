package org.quillhouse.sync.protocol;

import org.quillhouse.sync.ChangeTime;

/// When a home's replica of a story last changed, and its digest (R12) since then.
public record DatedReplica(long digest, ChangeTime time) {}
