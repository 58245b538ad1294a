package org.quillhouse.cli.laptops;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.node.config.SetupException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Connects a [RequestDispatcher] to this process's standard input and output.
@Command(
    name = "laptops",
    description = "Hosts laptops, driven by one JSON object a line on stdin.",
    footer = {
      "",
      "{\"id\":1,\"laptop\":\"ana\",\"do\":\"start\",\"token\":\"...\",\"servers\":[\"http://...\"]}",
      "{\"id\":2,\"laptop\":\"ana\",\"do\":\"open\",\"story\":\"budget\"}",
      "{\"id\":3,\"laptop\":\"ana\",\"do\":\"type\",\"story\":\"budget\",\"text\":\"Hello\"}"
    })
public final class LaptopsCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Each laptop keeps its state in DIR/NAME.")
  Path dir;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The PEM file of the authority that signed the nodes' certificates.")
  @Nullable Path ca;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Whatever a library prints must not land among the replies.
    System.setOut(System.err);
    try {
      Files.createDirectories(dir);
    } catch (IOException e) {
      throw new SetupException("cannot make the folder " + dir, e);
    }
    try (var output = new JsonLineWriter(new FileOutputStream(FileDescriptor.out));
        var pool = pool()) {
      new RequestDispatcher(dir, pool, output).serve(System.in);
    }
    return 0;
  }

  private LaptopPool pool() {
    try {
      return new LaptopPool(ca);
    } catch (IllegalArgumentException e) {
      throw new SetupException("cannot trust " + ca, e);
    }
  }
}
