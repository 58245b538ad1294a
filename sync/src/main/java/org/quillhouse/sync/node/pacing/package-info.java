/// Batching, hedging and rate limits: when messages are sent, and to whom first. Nothing here may
/// decide what counts as saved or as current, so a mistake here costs time and never an answer.
/// Start at [FanOutTimer].
///
/// Tested by `FanOutTimerTest`, `FanOutDelayTest`, `ThirdVoteTimeoutTest`, `SealedPagesTest` and
/// `UserLimitsTest`.
package org.quillhouse.sync.node.pacing;
