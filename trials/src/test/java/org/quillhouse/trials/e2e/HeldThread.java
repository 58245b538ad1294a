package org.quillhouse.trials.e2e;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import java.io.IOException;
import java.util.Objects;

/// One thread of a real node, which the JDK's debugger holds still until this is closed.
final class HeldThread implements AutoCloseable {
  /// The node must have started with this.
  static final String JVM_OPTION =
      "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";

  private final VirtualMachine node;

  HeldThread(Process process, String name) throws IOException, IllegalConnectorArgumentsException {
    var byPid =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(it -> it.name().equals("com.sun.jdi.ProcessAttach"))
            .findAny()
            .orElseThrow();
    var arguments = byPid.defaultArguments();
    Objects.requireNonNull(arguments.get("pid")).setValue("" + process.pid());
    node = byPid.attach(arguments);
    node.allThreads().stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow()
        .suspend();
  }

  @Override
  public void close() {
    node.dispose();
  }
}
