package org.quillhouse.sync.node;

import org.quillhouse.sync.quota.Quotas;

/// The limits that a node keeps for each user, across all that user's connections.
record UserLimits(Quotas quotas, UserRates rates, StoryQuota storyQuota, LoadQueue loads) {}
