package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.planted.SourcePatch;

/// The archive that `./quillhouse dist` makes, unpacked at `home`.
record InstalledRelease(Path home) {
  /// Unpacks the archive into `folder`, which must be empty or missing.
  static InstalledRelease unpack(Path folder) throws IOException {
    String archive = Launcher.run("dist").orThrow().strip();
    Files.createDirectories(folder);
    Launcher.run(new ProcessBuilder("tar", "-xzf", archive, "-C", folder.toString())).orThrow();
    try (Stream<Path> unpacked = Files.list(folder)) {
      return new InstalledRelease(unpacked.findAny().orElseThrow());
    }
  }

  /// Another release, whose commit is called `name`: this one with `releases/NAME.patch` applied.
  /// The patch may change only the module `sync`.
  InstalledRelease patched(String name) throws IOException {
    Path copy = home.resolveSibling(name);
    Launcher.run(new ProcessBuilder("cp", "-Rp", home.toString(), copy.toString())).orThrow();
    Files.writeString(copy.resolve("VERSION"), version() + " " + name + "\n");

    Path classes = home.resolveSibling(name + "-classes");
    Path patch = Launcher.root().resolve("trials/src/test/resources/releases/" + name + ".patch");
    new SourcePatch(patch).compile(Launcher.root(), classes);
    try (FileSystem jar =
            FileSystems.newFileSystem(copy.resolve("lib/quillhouse-sync-" + version() + ".jar"));
        Stream<Path> files = Files.walk(classes)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".class")).toList()) {
        Files.copy(file, jar.getPath(classes.relativize(file).toString()), REPLACE_EXISTING);
      }
    }
    return new InstalledRelease(copy);
  }

  /// As in `0.1.0`.
  String version() throws IOException {
    return Files.readString(home.resolve("VERSION")).split(" ", -1)[0];
  }

  Path launcher() {
    return home.resolve("bin/quillhouse");
  }

  Launcher.Result run(String... arguments) {
    return Launcher.run(command(arguments));
  }

  /// The first line that a command writes to stderr, after which it is killed.
  String firstComplaintOf(String... arguments) throws IOException {
    Process process = Launcher.start(command(arguments));
    try {
      return String.valueOf(process.errorReader(UTF_8).readLine());
    } finally {
      Launcher.kill(process);
    }
  }

  private ProcessBuilder command(String... arguments) {
    return Launcher.quillhouse(launcher(), List.of(Launcher.QUICK_START), List.of(arguments));
  }
}
