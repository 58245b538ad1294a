package org.quillhouse.cli.common;

import java.util.List;
import java.util.Optional;
import org.quillhouse.node.config.NodeAddress;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// A node as an operator names it: `NAME,RACK,HOST:PORT`.
public record NodeSpec(String name, String rack, NodeAddress address) {
  public static final String LABEL = "NAME,RACK,HOST:PORT";

  public Member member(boolean tls) {
    return new Member(name, rack, address.url(tls));
  }

  public boolean sharesPortsWith(NodeAddress other) {
    return sharesHostWith(other) && Math.abs(address.port() - other.port()) < NodeAddress.PORTS;
  }

  /// A warning, if one of `others` is on this node's machine but in another rack. It is not an
  /// error, because a trial cluster has all its racks on one machine.
  public Optional<String> rackWarning(List<Member> others) {
    return others.stream()
        .filter(other -> !address.isLoopback() && !other.rack().equals(rack))
        .filter(other -> sharesHostWith(NodeAddress.of(other.url())))
        .findFirst()
        .map(other ->
            "Warning: %s and %s are both on %s but in different racks, so losing that machine can lose saved edits."
                .formatted(other.name(), name, address.host()));
  }

  private boolean sharesHostWith(NodeAddress other) {
    return address.host().equalsIgnoreCase(other.host());
  }

  public static final class Converter implements ITypeConverter<NodeSpec> {
    @Override
    public NodeSpec convert(String value) {
      String[] parts = value.split(",", -1);
      if (parts.length != 3) {
        throw new TypeConversionException("expected " + LABEL + ", not " + value);
      }
      if (!Names.isValid(parts[0]) || !Names.isValid(parts[1])) {
        throw new TypeConversionException("the name of a node or a rack is " + Names.RULE);
      }
      try {
        return new NodeSpec(parts[0], parts[1], NodeAddress.of("http://" + parts[2]));
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(String.valueOf(e.getMessage()).replace("http://", ""));
      }
    }
  }
}
