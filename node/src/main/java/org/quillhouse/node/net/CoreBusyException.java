package org.quillhouse.node.net;

/// The core did not answer another thread in time. An HTTP request that meets it gets a 503.
public final class CoreBusyException extends Exception {
  CoreBusyException(Throwable cause) {
    super("the node is too busy to answer", cause);
  }
}
