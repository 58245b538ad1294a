package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Shards;

/// What the names in a laptop's folder say, so that starting reads no story that is saved.
///
/// | Name | Meaning |
/// | --- | --- |
/// | `STORY-HASH.story` | The story's [StoryFile]. The hash keeps `Vote` from `vote` on any disk. |
/// | `STORY-HASH.unsaved` | Empty. That story may have edits to send. |
/// | `STORY-HASH.story.unreadable-N` | Bytes of that file that may have held unsaved edits. |
/// | `HASH.user` | Empty. Whose folder this is (R8). |
/// | `STORY-HASH.ISSUER-FIRST.cluster` | Empty. Its first cluster, and the cluster that has its edits. |
/// | `ISSUER-FIRST.desk` | Empty. A cluster that the laptop has reached. |
/// | `N.format` | Empty. The highest N is the folder's format. |
/// | `members` | The [AddressBook]. |
///
/// `STORY` here names a *copy*. A copy belongs to one cluster and its restores (R8). It is named
/// after its story, with `~FIRST` added if an unrelated cluster's copy has that name already.
/// Release 0.1 gave an `ISSUER` of 0 to a copy that the user had only read.
///
/// A name becomes durable with the next fsync of any story, so before any edit that depends on it.
public final class FolderIndex {
  private static final String UNSAVED = ".unsaved";
  private static final String STORY = ".story";
  private static final Pattern CLUSTER =
      Pattern.compile("(.+)-[0-9a-f]{16}\\.([0-9a-f]{16})-([0-9a-f]{16})\\.cluster");
  private static final Pattern REACHED = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})\\.desk");
  private static final Pattern UNREADABLE =
      Pattern.compile("(.+)-[0-9a-f]{16}\\.story\\.unreadable-[0-9a-f]+");
  private static final String USER = ".user";
  private static final String FORMAT = ".format";
  private static final int HASH_CHARACTERS = 16;

  private final Storage storage;
  private final String user;
  private final TreeSet<String> unsaved = new TreeSet<>();

  /// A story has one, unless a power cut left both names of a renamed file.
  private final TreeMap<String, List<ClusterIdentity>> clusters = new TreeMap<>();

  /// By issuer.
  private final TreeMap<Long, ClusterIdentity> reached = new TreeMap<>();

  private ClusterIdentity expected = ClusterIdentity.NONE;
  private boolean claimed;

  public FolderIndex(Storage storage, String user) {
    this.storage = storage;
    this.user = user;
  }

  public static String fileOf(String copy) {
    return stem(copy) + STORY;
  }

  /// Takes up a folder with these files, or else leaves it alone and says why.
  public Optional<String> load(List<String> files) {
    boolean anothers = false;
    int format = 0;
    for (String file : files) {
      int storyLength = file.length() - UNSAVED.length() - HASH_CHARACTERS - 1;
      Matcher cluster = CLUSTER.matcher(file);
      Matcher reachedFile = REACHED.matcher(file);
      if (file.endsWith(UNSAVED) && storyLength > 0) {
        unsaved.add(file.substring(0, storyLength));
      } else if (cluster.matches()) {
        clusters
            .computeIfAbsent(cluster.group(1), _ -> new ArrayList<>())
            .add(identityOf(cluster.group(2), cluster.group(3)));
      } else if (reachedFile.matches()) {
        ClusterIdentity known = identityOf(reachedFile.group(1), reachedFile.group(2));
        reached.put(known.issuer(), known);
      } else if (file.endsWith(USER)) {
        claimed = true;
        anothers |= !file.equals(hash(user) + USER);
      } else if (file.matches("[0-9]{1,9}\\" + FORMAT)) {
        format = Math.max(format, Integer.parseInt(file.replace(FORMAT, "")));
      }
    }
    if (format != 0 && !Formats.LAPTOP_FOLDER.contains(format)) {
      return Optional.of(Formats.LAPTOP_FOLDER.whyUnreadable("the laptop's folder", format));
    }
    // With no user nothing is typed or sent, and the node will say what is wrong with the token.
    if (anothers && !user.isEmpty()) {
      return Optional.of("the laptop's folder is another user's");
    }
    if (format < Formats.LAPTOP_FOLDER.newest()) {
      storage.write(Formats.LAPTOP_FOLDER.newest() + FORMAT, 0, new byte[0]);
    }
    return Optional.empty();
  }

  /// The laptop's token is from the cluster `issuer`, which it may or may not have reached before.
  public void expect(long issuer) {
    expected = reached.getOrDefault(issuer, ClusterIdentity.NONE);
  }

  public void onReached(ClusterIdentity cluster) {
    expected = cluster;
    if (cluster.equals(ClusterIdentity.NONE)) {
      return;
    }
    ClusterIdentity earlier = reached.put(cluster.issuer(), cluster);
    if (earlier == null) {
      storage.write(reachedFileOf(cluster), 0, new byte[0]);
    } else if (!earlier.equals(cluster)) {
      // The operator has given the cluster the id of the desk that it replaces.
      storage.rename(reachedFileOf(earlier), reachedFileOf(cluster));
    }
  }

  /// The cluster of the laptop's token, if it is known.
  public ClusterIdentity expected() {
    return expected;
  }

  /// The name of the story's copy for the expected cluster.
  public String copyOf(String story) {
    return isOfUnrelatedCluster(story, expected) ? story + suffixOf(expected) : story;
  }

  public boolean isOfUnrelatedCluster(String copy, ClusterIdentity cluster) {
    if (cluster.equals(ClusterIdentity.NONE)) {
      return false;
    }
    return copy.contains("~")
        ? !copy.endsWith(suffixOf(cluster))
        : clustersOf(copy).stream()
            .anyMatch(own -> own.firstClusterId() != cluster.firstClusterId());
  }

  /// Gives the copy to `cluster`, unless it has one.
  public void assign(String copy, ClusterIdentity cluster) {
    if (clustersOf(copy).isEmpty()
        && !cluster.equals(ClusterIdentity.NONE)
        && !isOfUnrelatedCluster(copy, cluster)) {
      recordCluster(copy, cluster);
    }
  }

  /// An unrelated cluster's edits are left out.
  public List<String> storiesWithUnsavedEdits() {
    return storiesOf(unsaved.stream());
  }

  public boolean hasUnsavedEdits(String story) {
    return unsaved.contains(copyOf(story));
  }

  /// The stories whose words were saved at a cluster that this one was restored from.
  public List<String> storiesFromBefore(ClusterIdentity cluster) {
    return storiesOf(
        clusters.keySet().stream()
            .filter(copy -> savedAt(copy).stream().anyMatch(cluster::isRestoreOf)));
  }

  /// Whether the copy has met no other cluster since `cluster` was found to have all its edits.
  public boolean isSavedAt(String copy, ClusterIdentity cluster) {
    return savedAt(copy).equals(List.of(cluster));
  }

  private List<ClusterIdentity> savedAt(String copy) {
    return clustersOf(copy).stream().filter(cluster -> cluster.issuer() != 0).toList();
  }

  private List<ClusterIdentity> clustersOf(String copy) {
    return clusters.getOrDefault(copy, List.of());
  }

  private List<String> storiesOf(Stream<String> copies) {
    return copies
        .filter(copy -> copy.equals(copyOf(storyOf(copy))))
        .map(FolderIndex::storyOf)
        .toList();
  }

  private static String storyOf(String copy) {
    return copy.split("~", -1)[0];
  }

  private static String suffixOf(ClusterIdentity cluster) {
    return "~" + HexFormat.of().toHexDigits(cluster.firstClusterId());
  }

  private static ClusterIdentity identityOf(String issuer, String firstClusterId) {
    return new ClusterIdentity(
        HexFormat.fromHexDigitsToLong(issuer), HexFormat.fromHexDigitsToLong(firstClusterId));
  }

  public void recordCluster(String copy, ClusterIdentity cluster) {
    String file = clusterFileOf(copy, cluster);
    if (clustersOf(copy).isEmpty()) {
      storage.write(file, 0, new byte[0]);
    }
    for (ClusterIdentity earlier : clustersOf(copy)) {
      if (!earlier.equals(cluster)) {
        storage.rename(clusterFileOf(copy, earlier), file);
      }
    }
    clusters.put(copy, List.of(cluster));
  }

  void claim() {
    if (!claimed) {
      claimed = true;
      storage.write(hash(user) + USER, 0, new byte[0]);
    }
  }

  /// Removes a copy that is closed, and has nothing to send. Its unreadable bytes stay, as unsent
  /// edits would.
  public void erase(String copy) {
    clustersOf(copy).forEach(it -> storage.delete(clusterFileOf(copy, it)));
    clusters.remove(copy);
    storage.delete(fileOf(copy));
    storage.delete(fileOf(copy) + StoryFile.DRAFT);
  }

  boolean isMarkedUnsaved(String copy) {
    return unsaved.contains(copy);
  }

  static String unreadableFileOf(String copy, byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return fileOf(copy) + ".unreadable-" + Long.toHexString(crc.getValue());
  }

  /// The story whose unreadable bytes `file` holds, if it is such a file.
  public static Optional<String> storyOfUnreadable(String file) {
    return Optional.of(UNREADABLE.matcher(file))
        .filter(Matcher::matches)
        .map(it -> storyOf(it.group(1)));
  }

  public void markUnsaved(String copy) {
    if (unsaved.add(copy)) {
      storage.write(stem(copy) + UNSAVED, 0, new byte[0]);
    }
  }

  public void markSaved(String copy) {
    if (unsaved.remove(copy)) {
      storage.delete(stem(copy) + UNSAVED);
    }
  }

  private static String reachedFileOf(ClusterIdentity cluster) {
    return "%016x-%016x.desk".formatted(cluster.issuer(), cluster.firstClusterId());
  }

  private static String clusterFileOf(String copy, ClusterIdentity cluster) {
    return "%s.%016x-%016x.cluster"
        .formatted(stem(copy), cluster.issuer(), cluster.firstClusterId());
  }

  private static String stem(String copy) {
    return copy + "-" + hash(copy);
  }

  private static String hash(String name) {
    return HexFormat.of().toHexDigits(Shards.hash(name));
  }
}
