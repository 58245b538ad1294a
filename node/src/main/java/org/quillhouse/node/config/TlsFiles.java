package org.quillhouse.node.config;

import java.nio.file.Path;

/// A node's PEM files. `init` makes them, and an operator may put their own in their place.
///
/// @param certificate names the node's host, allows both server and client use, and is followed by
///   any intermediates
/// @param key PKCS #8, without a password
/// @param ca what other nodes' certificates must lead to
public record TlsFiles(Path certificate, Path key, Path ca) {}
