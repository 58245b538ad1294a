package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Shards;

/// What the names in a laptop's folder say, so that starting reads no story that is saved.
///
/// | Name | Meaning |
/// | --- | --- |
/// | `STORY-HASH.story` | The story's [StoryFile]. The hash keeps `Vote` from `vote` on any disk. |
/// | `STORY-HASH.unsaved` | Empty. That story may have edits to send. |
/// | `STORY-HASH.lost-N.txt` | Its text before a [Recovery] at time N, for people to read. |
/// | `HASH.user` | Empty. Whose folder this is (R8). |
/// | `STORY-HASH.ISSUER-DESK.cluster` | Empty. Where the user's words in that story were saved. |
/// | `N.format` | Empty. The highest N is the folder's format. |
/// | `members` | The [AddressBook]. |
///
/// A name becomes durable with the next fsync of any story, so before any edit that depends on it.
public final class FolderIndex {
  private static final String UNSAVED = ".unsaved";
  private static final String STORY = ".story";
  private static final Pattern CLUSTER =
      Pattern.compile("(.+)-[0-9a-f]{16}\\.([0-9a-f]{16})-([0-9a-f]{16})\\.cluster");
  private static final String USER = ".user";
  private static final String FORMAT = ".format";
  private static final int HASH_CHARACTERS = 16;

  private final Storage storage;
  private final String user;
  private final TreeSet<String> unsaved = new TreeSet<>();

  /// A story has one, unless a power cut left both names of a renamed file.
  private final TreeMap<String, List<ClusterIdentity>> clusters = new TreeMap<>();

  private boolean claimed;

  public FolderIndex(Storage storage, String user) {
    this.storage = storage;
    this.user = user;
  }

  public static String fileOf(String story) {
    return stem(story) + STORY;
  }

  static String lostTextOf(String story, long epochMillis) {
    return stem(story) + ".lost-" + epochMillis + ".txt";
  }

  /// Takes up a folder with these files, or else leaves it alone and says why.
  public Optional<String> load(List<String> files) {
    boolean anothers = false;
    int format = 0;
    for (String file : files) {
      int storyLength = file.length() - UNSAVED.length() - HASH_CHARACTERS - 1;
      Matcher cluster = CLUSTER.matcher(file);
      if (file.endsWith(UNSAVED) && storyLength > 0) {
        unsaved.add(file.substring(0, storyLength));
      } else if (cluster.matches()) {
        clusters
            .computeIfAbsent(cluster.group(1), _ -> new ArrayList<>())
            .add(
                new ClusterIdentity(
                    HexFormat.fromHexDigitsToLong(cluster.group(2)),
                    HexFormat.fromHexDigitsToLong(cluster.group(3))));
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

  public List<String> storiesWithUnsavedEdits() {
    return List.copyOf(unsaved);
  }

  /// The stories whose words were saved at an earlier cluster of the same desk.
  public List<String> storiesFromBefore(ClusterIdentity cluster) {
    return clusters.keySet().stream()
        .filter(story -> clustersOf(story).stream().anyMatch(cluster::isRestoreOf))
        .toList();
  }

  public List<ClusterIdentity> clustersOf(String story) {
    return clusters.getOrDefault(story, List.of());
  }

  public void recordCluster(String story, ClusterIdentity cluster) {
    String file = clusterFileOf(story, cluster);
    if (clustersOf(story).isEmpty()) {
      storage.write(file, 0, new byte[0]);
    }
    for (ClusterIdentity earlier : clustersOf(story)) {
      if (!earlier.equals(cluster)) {
        storage.rename(clusterFileOf(story, earlier), file);
      }
    }
    clusters.put(story, List.of(cluster));
  }

  void claim() {
    if (!claimed) {
      claimed = true;
      storage.write(hash(user) + USER, 0, new byte[0]);
    }
  }

  public void markUnsaved(String story) {
    if (unsaved.add(story)) {
      storage.write(stem(story) + UNSAVED, 0, new byte[0]);
    }
  }

  public void markSaved(String story) {
    if (unsaved.remove(story)) {
      storage.delete(stem(story) + UNSAVED);
    }
  }

  private static String clusterFileOf(String story, ClusterIdentity cluster) {
    return "%s.%016x-%016x.cluster".formatted(stem(story), cluster.issuer(), cluster.deskId());
  }

  private static String stem(String story) {
    return story + "-" + hash(story);
  }

  private static String hash(String name) {
    return HexFormat.of().toHexDigits(Shards.hash(name));
  }
}
