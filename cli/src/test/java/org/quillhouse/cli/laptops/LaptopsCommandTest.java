package org.quillhouse.cli.laptops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.LaptopPool;

/// `quillhouse laptops` with real disks and no node. Lines are written with ' for ".
@Timeout(300)
class LaptopsCommandTest {
  private static final String TOKEN =
      "x." + Base64.getUrlEncoder().encodeToString("{\"sub\":\"ana\"}".getBytes(UTF_8)) + ".y";
  private static final String START =
      "'do':'start','token':'" + TOKEN + "','servers':['http://127.0.0.1:1']";

  @TempDir Path dir;

  @Test
  void editsAnswerWithWhereTheyWentInCodePoints() throws Exception {
    assertThat(
            inBudget(
                "'do':'type','text':'a😀c'",
                "'do':'type','text':'b','after':'😀'",
                "'do':'backspace','count':2",
                "'do':'delete','count':1,'at':0",
                "'do':'type','text':'\\r\\n','at':-1",
                "'do':'caret'",
                "'do':'text','from':1",
                "'do':'digest'"))
        .containsExactly(
            "{'id':1,'edit':1,'at':0,'left':'','right':''}",
            "{'id':1,'edit':2,'at':2,'left':'😀','right':'c'}",
            "{'id':1,'edit':3,'at':1,'deleted':'😀b'}",
            "{'id':1,'edit':4,'at':0,'deleted':'a'}",
            "{'id':1,'edit':5,'at':1,'left':'c','right':''}",
            "{'id':1,'at':3}",
            "{'id':1,'text':'\\r\\n','length':3}",
            "{'id':1,'length':3,'sha256':'ef1fac987a48a7c02176f7e1c2d0e5cbda826c9558290ba153c90ea16d5d5a96','unsaved':5}");
  }

  @Test
  void aBadRequestChangesNothingNotEvenTheCaret() throws Exception {
    List<String> replies =
        inBudget(
            "'do':'type','text':'Hello'",
            "'do':'type','text':'x','at':6",
            "'do':'type','text':'x','at':-2",
            "'do':'type','text':'x','at':1.5",
            "'do':'type','text':'x','at':4294967296",
            "'do':'type','text':'','at':0",
            "'do':'type','text':7,'at':0",
            "'do':'type','text':'\\ud83d','at':0",
            "'do':'type','text':'x','after':'absent'",
            "'do':'type','at':0,'text':'" + "x".repeat(4_000_001) + "'",
            "'do':'delete','count':0,'at':0",
            "'do':'delete','count':2147483647,'at':1",
            "'do':'backspace','count':2,'at':1",
            "'do':'text','from':3,'to':2",
            "'do':'shout'",
            START,
            "'do':'type','text':'!'");

    assertThat(replies.subList(1, replies.size() - 1))
        .hasSize(15)
        .allMatch(reply -> reply.matches("\\{'id':1,'error':'.*','retryable':false}"))
        .noneMatch(reply -> reply.contains("internal"));
    assertThat(replies.getLast()).isEqualTo("{'id':1,'edit':2,'at':5,'left':'o','right':''}");
  }

  @Test
  void aLineThatIsNotARequestIsAnsweredAndEndsNothing() throws Exception {
    List<String> replies =
        run(
            0,
            Stream.of(
                "not json",
                "",
                "[1]",
                "{'id':1} {}",
                "\0\0\0{",
                "{'id':'\\ud83d','laptop':'../up'}",
                "{'id':2,'laptop':'ana','do':'open','story':'budget'}"));

    assertThat(replies).hasSize(7).allMatch(reply -> reply.contains("'error'"));
    assertThat(replies.subList(0, 5)).allMatch(reply -> reply.startsWith("{'id':null,"));
  }

  @Test
  void theLargestEditOutlivesTheProcessAndNumberingGoesOn() throws Exception {
    inBudget("'do':'type','text':'" + "\\ud83d\\ude00".repeat(4_000_000) + "'");

    assertThat(inBudget("'do':'type','text':'!','at':-1"))
        .containsExactly("{'id':1,'edit':2,'at':4000000,'left':'😀','right':''}");
  }

  @Test
  void aLaptopThatWaitsInOpenHoldsUpNoOtherAndNotTheEnd() throws Exception {
    List<String> replies =
        run(
            3,
            Stream.of(
                "{'id':1,'laptop':'waiting'," + START + "}",
                "{'id':2,'laptop':'waiting','do':'open','story':'budget'}",
                "{'id':3,'laptop':'ana','offline':true," + START + "}",
                "{'id':4,'laptop':'ana','do':'open','story':'budget'}",
                "{'id':5,'laptop':'ana','do':'stop'}",
                "{'id':6,'laptop':'ana','offline':true," + START + "}"));

    assertThat(replies).contains("{'id':4,'length':0}", "{'id':5}", "{'id':6}");
    assertThat(replies.getLast()).startsWith("{'id':2,'error'");
  }

  private List<String> inBudget(String... requests) throws Exception {
    List<String> replies =
        run(
            2,
            Stream.concat(Stream.of("'offline':true," + START, "'do':'open'"), Stream.of(requests))
                .map(fields -> "{'id':1,'laptop':'ana','story':'budget'," + fields + "}"));
    return replies.subList(2, replies.size());
  }

  /// The input ends after `repliesBeforeEnd`. From then on an `open` has 3 s, even for the disk.
  private List<String> run(int repliesBeforeEnd, Stream<String> lines) throws Exception {
    byte[] in = String.join("\n", lines.toList()).replace('\'', '"').getBytes(UTF_8);
    var out = new ByteArrayOutputStream();
    var input =
        new ByteArrayInputStream(in) {
          @Override
          public synchronized int read(byte[] into, int from, int length) {
            while (available() == 0
                && out.toString(UTF_8).lines().count() < repliesBeforeEnd
                && !Thread.currentThread().isInterrupted()) {
              LockSupport.parkNanos(1_000_000);
            }
            return super.read(into, from, length);
          }
        };
    try (var output = new JsonLineWriter(out);
        var pool = new LaptopPool()) {
      new RequestDispatcher(dir, pool, output).serve(input);
    }
    return out.toString(UTF_8).replace('"', '\'').lines().toList();
  }
}
