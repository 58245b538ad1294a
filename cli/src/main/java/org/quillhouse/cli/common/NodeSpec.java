package org.quillhouse.cli.common;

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
    return address.host().equalsIgnoreCase(other.host())
        && Math.abs(address.port() - other.port()) < NodeAddress.PORTS;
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
