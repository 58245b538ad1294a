package org.quillhouse.sync.node.session;

import org.quillhouse.sync.node.memory.StoryMemoryQuota;
import org.quillhouse.sync.node.pacing.UserRates;
import org.quillhouse.sync.quota.Quotas;

/// The limits that a node keeps for each user, across all that user's connections.
record UserLimits(
    Quotas quotas, UserRates rates, StoryMemoryQuota storyQuota, UserLoadQueue loads) {}
