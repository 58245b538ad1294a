package org.quillhouse.trials.simulator.actors;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Offers the steps of scripts' writes as a node's HTTP routes do. It never tries again.
public final class SimScript {
  private static final int SUBSCRIPTION_ID = 1;

  private final World world;
  private final List<SimProcess> processes = new ArrayList<>();
  private int made;

  public SimScript(World world) {
    this.world = world;
  }

  /// @param transactions all of one author's, from its first
  public void offer(String story, SimServer server, List<List<Edit>> transactions) {
    SimHost host = world.newLaptop("script" + made++);
    host.isPartOfNode = true;
    var process = new SimProcess(host, world.time, world.random.fork());
    processes.add(process);
    Connection connection =
        world
            .network
            .networkOf(process)
            .dial(
                server.member.url(),
                new Receiver() {
                  @Override
                  public void onMessage(byte[] message) {}

                  @Override
                  public void onClosed() {}
                });
    String user = transactions.getFirst().getFirst().author().user();
    connection.send(RequestCodec.encode(new Request.Hello(Formats.PROTOCOL, user)));
    connection.send(RequestCodec.encode(new Request.Watch(SUBSCRIPTION_ID, story, "")));
    for (List<Edit> edits : transactions) {
      connection.send(
          RequestCodec.encode(new Request.Offer(SUBSCRIPTION_ID, true, Batch.encode(edits))));
    }
  }

  /// Every request ends.
  public void leave() {
    for (SimProcess process : processes) {
      List.copyOf(process.host.sockets).forEach(SimSocket::reset);
      process.end();
      process.host.onDeath(false);
    }
    processes.clear();
  }
}
