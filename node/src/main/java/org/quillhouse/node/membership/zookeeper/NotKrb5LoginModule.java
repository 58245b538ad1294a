package org.quillhouse.node.membership.zookeeper;

import org.apache.zookeeper.server.auth.DigestLoginModule;

/// ZooKeeper's password login, under a name that Helix 2.0.1 recognises. A client that has logged
/// in is in the state `SaslAuthenticated`, and Helix counts that as connected only if the login
/// module's name contains `Krb5LoginModule`; with any other it waits for ever. Public because JAAS
/// loads it by name.
public final class NotKrb5LoginModule extends DigestLoginModule {}
