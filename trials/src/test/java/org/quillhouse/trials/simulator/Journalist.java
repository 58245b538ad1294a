package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.LaptopMachine;
import org.quillhouse.sync.laptop.LaptopSettings;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.trials.simulator.actors.SimLaptopFolder;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimProcess;

/// Somebody with one story open at an [UncheckedCluster], on a laptop that can lose power, and
/// whose requests a test can tamper with.
final class Journalist implements LaptopListener {
  /// So small that the story's file is compacted again and again.
  private static final int LOOSE_BYTES = 500;

  final List<String> refusals = new ArrayList<>();
  UnaryOperator<Request> tampering = request -> request;
  LaptopMachine laptop;
  OpenStory story;

  private final UncheckedCluster cluster;
  private final String user;
  private final SimLaptopFolder folder;
  private final SimHost host;
  private SimProcess process;

  Journalist(UncheckedCluster cluster, String user, String storyId) {
    this.cluster = cluster;
    this.user = user;
    folder = new SimLaptopFolder(cluster.random.fork());
    host = new SimHost(user, true, 1_000, 50_000);
    process = new SimProcess(host, cluster.time, cluster.random);
    laptop = start();
    story = open(storyId);
    catchUp();
  }

  String screen() {
    return story.replica().text();
  }

  void typeAfter(String before, String text) {
    cluster.millisUntil(() -> screen().contains(before));
    story.insert(screen().indexOf(before) + before.length(), text);
    cluster.pass(100);
  }

  void delete(String words) {
    cluster.millisUntil(() -> screen().contains(words));
    story.delete(screen().indexOf(words), screen().indexOf(words) + words.length());
    cluster.pass(100);
  }

  /// Goes online, and waits until the story is live and saved.
  void catchUp() {
    laptop.online();
    cluster.millisUntil(() -> story.isLive() && story.unsaved() == 0);
  }

  /// It starts again offline.
  void cutPower() {
    process.end();
    host.onDeath(false);
    folder.cutPower();
    process = new SimProcess(host, cluster.time, cluster.random);
    laptop = start();
    story = open(story.id());
  }

  @Override
  public void onRefused(String storyId, boolean retryable, String reason) {
    refusals.add(reason);
  }

  private LaptopMachine start() {
    var urls = List.of(cluster.random.pick(cluster.servers).member.url());
    var settings =
        new LaptopSettings(user, user, urls, false, true, LOOSE_BYTES, Protocol.OFFER_WEIGHT);
    var started =
        new LaptopMachine(
            settings,
            process,
            cluster.random.fork(),
            this::dial,
            folder.openFor(process, 5_000),
            this);
    started.start(() -> {}, failure -> fail(failure));
    cluster.pass(10);
    return started;
  }

  OpenStory open(String storyId) {
    var opened = new ArrayList<OpenStory>();
    laptop.open(storyId, opened::add, failure -> fail(failure));
    cluster.millisUntil(() -> !opened.isEmpty());
    if (cluster.random.nextBoolean()) {
      // A watched story takes its downloads by another path.
      opened.getFirst().watch((_, _, _) -> {});
    }
    return opened.getFirst();
  }

  private Connection dial(String url, Receiver receiver) {
    Connection line = cluster.network.networkOf(process).dial(url, receiver);
    return new Connection() {
      @Override
      public void send(byte[] message) {
        line.send(RequestCodec.encode(tampering.apply(RequestCodec.decode(message))));
      }

      @Override
      public long queuedBytes() {
        return line.queuedBytes();
      }

      @Override
      public void close() {
        line.close();
      }
    };
  }
}
