package org.quillhouse.sync.node.story;

import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.Pacing;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.LastChangeTimes;
import org.quillhouse.sync.node.saving.PartialUploads;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.quota.Quotas;

/// The parts of a node that all its stories share. A [HostedStory] hands each of its own parts only
/// those that it needs.
public record StoryServices(
    NodeContext context,
    GroupCommit commit,
    Cluster cluster,
    Pacing pacing,
    HeapBudget heapBudget,
    Quotas quotas,
    PartialUploads uploads,
    LastChangeTimes lastChangeTimes) {}
