package org.quillhouse.trials.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/// Starts `./quillhouse` and other commands, and sees that none outlives this JVM. Any thread may
/// call it.
public final class Launcher {
  /// Turns off the optimising compiler.
  public static final String QUICK_START = "-XX:TieredStopAtLevel=1";

  private static final int COMMAND_TIMEOUT_MINUTES = 10;
  private static final Path SETPRIV = Path.of("/usr/bin/setpriv");
  private static final Set<Process> CHILDREN = ConcurrentHashMap.newKeySet();

  // Linux sends the parent-death signal when the *thread* that forked ends, so one thread that
  // never ends does all the forking.
  private static final ExecutorService FORKER =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("forker").factory());

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> CHILDREN.forEach(Process::destroyForcibly)));
  }

  /// What a finished command left.
  public record Result(int status, String stdout, String stderr) {
    /// The standard output of a command that must have succeeded.
    public String orThrow() {
      if (status != 0) {
        throw new IllegalStateException("exit status " + status + ": " + stderr);
      }
      return stdout;
    }
  }

  private Launcher() {}

  /// The repository's root.
  public static Path root() {
    return Path.of(
        Objects.requireNonNull(System.getProperty("quillhouse.root"), "quillhouse.root is unset"));
  }

  /// The repository's `./quillhouse`.
  public static Path checkout() {
    return root().resolve("quillhouse");
  }

  /// The commit that is checked out, with `-dirty` after it if there are changes.
  public static String commit() {
    return commit(root());
  }

  public static String commit(Path checkout) {
    var git =
        new ProcessBuilder("git", "describe", "--always", "--dirty", "--exclude=*")
            .directory(checkout.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    try {
      String commit =
          new String(git.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
      return commit.isEmpty() ? "unknown" : commit;
    } catch (IOException _) {
      return "unknown";
    }
  }

  /// The JVM options that this process was given through its environment.
  public static String inheritedJvmOptions() {
    return System.getenv().getOrDefault("QUILLHOUSE_JAVA_OPTS", "");
  }

  /// `./quillhouse` with these arguments and JVM options, not yet started.
  public static ProcessBuilder quillhouse(List<String> jvmOptions, List<String> arguments) {
    return quillhouse(checkout(), jvmOptions, arguments);
  }

  /// The same with another `launcher`, such as a release's `bin/quillhouse`.
  public static ProcessBuilder quillhouse(
      Path launcher, List<String> jvmOptions, List<String> arguments) {
    var command = new ArrayList<>(arguments);
    command.addFirst(launcher.toString());
    var builder = new ProcessBuilder(command);
    builder.environment().put("QUILLHOUSE_JAVA_OPTS", String.join(" ", jvmOptions));
    return builder;
  }

  /// Runs `./quillhouse` to its end.
  public static Result run(String... arguments) {
    return run(quillhouse(List.of(QUICK_START), List.of(arguments)));
  }

  /// Runs any command to its end, with nothing on its standard input.
  public static Result run(ProcessBuilder builder) {
    Process process = start(builder);
    try {
      process.getOutputStream().close();
      var stdout = CompletableFuture.supplyAsync(() -> drain(process, true), Launcher::newThread);
      var stderr = CompletableFuture.supplyAsync(() -> drain(process, false), Launcher::newThread);
      int status =
          process.onExit().orTimeout(COMMAND_TIMEOUT_MINUTES, TimeUnit.MINUTES).join().exitValue();
      return new Result(status, stdout.join(), stderr.join());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      process.toHandle().destroyForcibly();
    }
  }

  /// Starts any command. On Linux it dies with this JVM even if that is killed outright.
  public static Process start(ProcessBuilder builder) {
    if (Files.isExecutable(SETPRIV)) {
      var command = new ArrayList<>(List.of(SETPRIV.toString(), "--pdeathsig", "KILL"));
      command.addAll(builder.command());
      builder.command(command);
    }
    Process process = CompletableFuture.supplyAsync(() -> fork(builder), FORKER).join();
    CHILDREN.add(process);
    process.onExit().thenAccept(CHILDREN::remove);
    return process;
  }

  /// Sends a signal, such as `CONT`, to a process that is still there.
  public static void signal(Process process, String signal) {
    signal(List.of(process), signal);
  }

  public static void signal(List<Process> processes, String signal) {
    var pids = processes.stream().filter(Process::isAlive).map(one -> "" + one.pid()).toList();
    if (!pids.isEmpty()) {
      run(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + String.join(" ", pids)));
    }
  }

  /// Sends `STOP`, and on Linux waits for it to take hold: a process's other threads go on working
  /// until the one that was signalled has had a turn on a core.
  public static void pause(List<Process> processes) {
    signal(processes, "STOP");
    for (Process process : processes) {
      while (isStillRunning(process)) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  /// Kills a process as `kill -9` does, leaves its output to be read, and waits for its end.
  public static void kill(Process process) {
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }

  private static boolean isStillRunning(Process process) {
    try {
      return process.isAlive()
          && !Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("State:\tT");
    } catch (IOException goneOrNotLinux) {
      return false;
    }
  }

  private static Process fork(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String drain(Process process, boolean stdout) {
    try (var stream = stdout ? process.getInputStream() : process.getErrorStream()) {
      return new String(stream.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void newThread(Runnable work) {
    Thread.ofPlatform().daemon().start(work);
  }
}
