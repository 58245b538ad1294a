package org.quillhouse.trials.cluster;

import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;

/// An address of this machine for which `init` turns TLS on, as it does for all but loopback.
public final class OwnAddress {
  private OwnAddress() {}

  /// The first such IPv4 address. With no network it is the wildcard, which also reaches this host.
  public static String find() {
    try {
      return NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
          .map(InetAddress::getHostAddress)
          .findFirst()
          .orElse("0.0.0.0");
    } catch (SocketException e) {
      throw new UncheckedIOException(e);
    }
  }
}
