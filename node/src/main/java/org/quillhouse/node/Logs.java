package org.quillhouse.node;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.nio.charset.StandardCharsets;
import org.slf4j.LoggerFactory;

/// Sends every log to stderr, a line for each event. Logback finds this class as a service; it is
/// code because XML would add to every start. `-Dquillhouse.log=debug` says more, and
/// `-Dquillhouse.log.helix=warn` lets Helix and ZooKeeper speak.
public final class Logs extends ContextAwareBase implements Configurator {
  private static final String STDERR = "stderr";
  private static final int QUEUED_LINES = 1024;

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setPattern("%d{yyyy-MM-dd HH:mm:ss.SSS} %-5level %logger{0}: %msg%n");
    encoder.start();
    var stderr = new ConsoleAppender<ILoggingEvent>();
    stderr.setContext(context);
    stderr.setName(STDERR);
    stderr.setTarget("System.err");
    stderr.setEncoder(encoder);
    stderr.start();

    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(stderr);
    // The level `debug` says more of what this node does. It is off because the extra lines bury
    // the warnings, and can crowd them out of the log's queue. Turn it on while tracing a fault.
    // Neither its gain nor its cost was measured, and it has no journal entry.
    context
        .getLogger("org.quillhouse")
        .setLevel(Level.toLevel(System.getProperty("quillhouse.log"), Level.INFO));
    // Helix's and ZooKeeper's own logs are off, because they print a stack trace for each retry,
    // and the membership package says in a line what matters. Turn them on when a node does not
    // join or is not replaced, and that line does not say why. They once explained a slow return to
    // Helix (journal/decisions/engine.md). Their gain and cost were not measured.
    Level engine = Level.toLevel(System.getProperty("quillhouse.log.helix"), Level.OFF);
    context.getLogger("org.apache.helix").setLevel(engine);
    context.getLogger("org.apache.zookeeper").setLevel(engine);
    // ZooKeeper trips over a TLS client that comes during an election, and Netty reports it here.
    context.getLogger("io.netty.util.concurrent.DefaultPromise").setLevel(Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /// From now on lines are dropped rather than waited for, so a full pipe cannot stop the core.
  static void neverBlock() {
    Logger root = context().getLogger(Logger.ROOT_LOGGER_NAME);
    Appender<ILoggingEvent> stderr = root.getAppender(STDERR);
    var queue = new AsyncAppender();
    queue.setContext(context());
    queue.setQueueSize(QUEUED_LINES);
    queue.setNeverBlock(true);
    queue.addAppender(stderr);
    queue.start();
    root.detachAppender(stderr);
    root.addAppender(queue);
  }

  /// Writes what is queued, for a second at most, and then no more.
  static void finish() {
    context().stop();
  }

  private static LoggerContext context() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }
}
