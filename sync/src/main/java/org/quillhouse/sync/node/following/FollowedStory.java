package org.quillhouse.sync.node.following;

import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.copying.PeerDownloads;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.env.JointStart;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.Objections;
import org.quillhouse.sync.node.quorum.ReadQuorum;
import org.quillhouse.sync.node.quorum.WriteQuorum;
import org.quillhouse.sync.node.replica.UserShareLimits;

/// The parts of one story that take in what its homes say: their votes, reports and edits.
public record FollowedStory(
    LoadedStory story,
    WriteQuorum writeQuorum,
    ReadQuorum readQuorum,
    Objections objections,
    UserShareLimits spaceLimits,
    StorySync sync,
    CopyRules copyRules,
    PeerDownloads downloads,
    JointStart jointStart) {}
