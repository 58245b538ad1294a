package org.quillhouse.cli.delivery;

import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.delivery.DeliveryRoutes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "provider",
    description =
        "Sets the agency's name, which later items give as their provider and copyright holder.")
public final class ProviderCommand implements Runnable {
  @Mixin FolderOption dir;

  @Parameters(paramLabel = "NAME")
  String name;

  @Override
  public void run() {
    try (var admin = new AdminClient(dir.folder())) {
      admin.replace("POST", DeliveryRoutes.PROVIDER, new DeliveryRoutes.Provider(name));
    }
  }
}
