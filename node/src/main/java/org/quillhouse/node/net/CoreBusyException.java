package org.quillhouse.node.net;

/// The core did not answer another thread in time. Whoever asked says "not now".
public final class CoreBusyException extends Exception {
  CoreBusyException(Throwable cause) {
    super("the node is too busy to answer", cause);
  }
}
