package org.quillhouse.sync.laptop.store;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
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
/// | `ADDRESS-HASH.issuer` | Empty. The cluster that was at a server's address, both as hashes. |
/// | `N.format` | Empty. The highest N is the folder's format. |
/// | `members` | The [AddressBook]. |
///
/// A name becomes durable with the next fsync of any story, so before any edit that depends on it.
public final class FolderIndex {
  private static final String UNSAVED = ".unsaved";
  private static final String STORY = ".story";
  private static final String ISSUER = ".issuer";
  private static final String USER = ".user";
  private static final String FORMAT = ".format";
  private static final int HASH_CHARACTERS = 16;

  private final Storage storage;
  private final String user;
  private final TreeSet<String> unsaved = new TreeSet<>();
  private List<String> earlierClusters = List.of();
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
      if (file.endsWith(UNSAVED) && storyLength > 0) {
        unsaved.add(file.substring(0, storyLength));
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

  /// Records that the cluster `issuer` is at the first of `servers`. Returns all the stories if
  /// another was at any of them, and otherwise none.
  public List<String> meetCluster(String issuer, List<String> servers, List<String> files) {
    String ending = "-" + hash(issuer) + ISSUER;
    servers.stream()
        .limit(1)
        .map(server -> hash(server) + ending)
        .filter(file -> !files.contains(file))
        .forEach(file -> storage.write(file, 0, new byte[0]));
    earlierClusters =
        files.stream()
            .filter(file -> file.endsWith(ISSUER) && !file.endsWith(ending))
            .filter(file -> servers.stream().anyMatch(server -> file.startsWith(hash(server))))
            .toList();
    int suffixLength = STORY.length() + HASH_CHARACTERS + 1;
    return files.stream()
        .filter(file ->
            !earlierClusters.isEmpty() && file.endsWith(STORY) && file.length() > suffixLength)
        .map(file -> file.substring(0, file.length() - suffixLength))
        .toList();
  }

  public void forgetEarlierClusters() {
    earlierClusters.forEach(storage::delete);
    earlierClusters = List.of();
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

  private static String stem(String story) {
    return story + "-" + hash(story);
  }

  private static String hash(String name) {
    return HexFormat.of().toHexDigits(Shards.hash(name));
  }
}
