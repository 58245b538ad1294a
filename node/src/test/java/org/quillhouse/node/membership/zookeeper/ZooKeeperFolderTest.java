package org.quillhouse.node.membership.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.TestConfigs;

/// Which files a member of ZooKeeper may start from. ZooKeeper's own classes write them.
@SuppressWarnings("NullAway.Init")
final class ZooKeeperFolderTest {
  private final DataTree tree = new DataTree();
  private ZooKeeperFolder folder;
  private FileTxnSnapLog files;

  @BeforeEach
  void beginEmpty(@TempDir Path dir) throws IOException {
    folder = new ZooKeeperFolder(TestConfigs.found(dir, false).getFirst());
    Files.createDirectories(folder.path());
    files = new DurableSnapLog(folder.path());
    snapshot();
  }

  @AfterEach
  void close() throws IOException {
    files.close();
  }

  @Test
  void aMemberThatWasRefilledStartsFromItsSnapshot() throws IOException {
    refillUpTo(zxid(1, 50));
    log(zxid(1, 51));
    log(zxid(3, 1));

    assertThat(folder.lastZxid()).isEqualTo(zxid(3, 1));
  }

  @Test
  void itIsEmptiedIfThatSnapshotIsDamaged() throws IOException {
    flipABit(refillUpTo(zxid(1, 50)));
    // A new leader's first entry, so that the log alone shows no gap.
    log(zxid(2, 1));

    assertEmptied();
  }

  @Test
  void orMissing() throws IOException {
    Files.delete(refillUpTo(zxid(1, 50)));
    log(zxid(1, 51));

    assertEmptied();
  }

  @Test
  void aDamagedSnapshotCostsNothingIfTheLogHasAllOfIt() throws IOException {
    log(zxid(1, 1));
    log(zxid(1, 2));
    Path needless = snapshot();
    flipABit(needless);
    log(zxid(1, 3));

    assertThat(folder.lastZxid()).isEqualTo(zxid(1, 3));
    assertThat(needless).doesNotExist();
  }

  /// A new leader takes one, also if nothing has changed. A power cut must leave one of the two.
  @Test
  void aSnapshotThatIsTakenAgainIsNotWrittenOverTheOldOne() throws IOException {
    Path old = Files.createLink(folder.path().resolve("old"), snapshot());

    assertThat(Files.isSameFile(snapshot(), old)).isFalse();
  }

  @Test
  void aSnapshotThatAPowerCutLeftUnfinishedCostsNothing() throws IOException {
    log(zxid(1, 1));
    Files.write(files.getSnapDir().toPath().resolve("snapshot.100000001.tmp"), new byte[20]);

    assertThat(folder.lastZxid()).isEqualTo(zxid(1, 1));
  }

  private void assertEmptied() throws IOException {
    assertThat(folder.lastZxid()).isEqualTo(ZxidReport.LOST);
    assertThat(folder.path()).doesNotExist();
  }

  /// As when a leader sends its whole tree, of which the log then has nothing.
  private Path refillUpTo(long zxid) throws IOException {
    tree.processTxn(header(zxid), creation(zxid));
    return snapshot();
  }

  private void log(long zxid) throws IOException {
    tree.processTxn(header(zxid), creation(zxid));
    files.append(new Request(1, 1, ZooDefs.OpCode.create, header(zxid), creation(zxid), zxid));
    files.commit();
  }

  private Path snapshot() throws IOException {
    return files.save(tree, new ConcurrentHashMap<>(), false).toPath();
  }

  private static TxnHeader header(long zxid) {
    return new TxnHeader(1, 1, zxid, 0, ZooDefs.OpCode.create);
  }

  private static CreateTxn creation(long zxid) {
    return new CreateTxn("/" + zxid, new byte[2_000], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
  }

  private static void flipABit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static long zxid(int epoch, int counter) {
    return ZxidUtils.makeZxid(epoch, counter);
  }
}
