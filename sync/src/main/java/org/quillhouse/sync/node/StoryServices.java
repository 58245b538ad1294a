package org.quillhouse.sync.node;

import org.quillhouse.sync.quota.Quotas;

/// The parts of a node that all its stories share. A [Story] hands each of its own parts only those
/// that it needs.
record StoryServices(
    NodeContext context,
    GroupCommit commit,
    Cluster cluster,
    Pacing pacing,
    Memory memory,
    Quotas quotas,
    Uploads uploads,
    LastChanges lastChanges) {}
