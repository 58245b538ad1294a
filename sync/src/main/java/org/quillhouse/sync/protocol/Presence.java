package org.quillhouse.sync.protocol;

/// One open window on a story. Nothing about it is ever stored.
///
/// @param key drawn by the node that the window is connected to
/// @param revision rises with each announcement, so that the newest wins on any route
/// @param presenceBytes what the laptop said in [Request.Here], unread; empty once it has gone
public record Presence(long key, int revision, String user, byte[] presenceBytes) {}
