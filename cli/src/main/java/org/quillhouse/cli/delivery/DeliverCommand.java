package org.quillhouse.cli.delivery;

import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.quillhouse.cli.common.FolderOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "deliver",
    description =
        "Pushes the feed to customers' URLs, until it is stopped. A second one stands by.")
public final class DeliverCommand implements Callable<Integer> {
  @Mixin FolderOption dir;

  @Override
  public Integer call() throws InterruptedException {
    var deliverer =
        new Deliverer(
            new DeliverySource(dir.folder(), InstantSource.system()),
            new Webhooks(InstantSource.system()));
    Runtime.getRuntime().addShutdownHook(new Thread(deliverer::leave, "leave"));
    deliverer.runUntilLeaving();
    return 0;
  }
}
