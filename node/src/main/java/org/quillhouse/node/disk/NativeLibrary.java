package org.quillhouse.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.quillhouse.node.config.SetupException;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/// Loads RocksDB's native code. The launcher unpacks it once for each build, so that all nodes on a
/// machine share one copy. Failing that it is unpacked here and deleted as soon as it is loaded:
/// left to itself, RocksDB leaves 17 MB in the temporary folder each time a process is killed.
final class NativeLibrary {
  private static boolean loaded;

  private NativeLibrary() {}

  static synchronized void load() {
    if (loaded) {
      return;
    }
    try {
      if (!loadUnpacked()) {
        unpackAndLoad();
      }
      RocksDB.loadLibrary();
    } catch (IOException | UnsatisfiedLinkError e) {
      throw new SetupException("cannot load RocksDB", e);
    }
    loaded = true;
  }

  @SuppressWarnings("restricted")
  private static boolean loadUnpacked() {
    try {
      System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
      return true;
    } catch (UnsatisfiedLinkError _) {
      return false;
    }
  }

  private static void unpackAndLoad() throws IOException {
    Path folder = Files.createTempDirectory("quillhouse-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    } finally {
      FileTrees.delete(folder);
    }
  }
}
