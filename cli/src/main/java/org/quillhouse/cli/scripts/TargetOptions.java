package org.quillhouse.cli.scripts;

import org.quillhouse.sync.Names;
import org.quillhouse.sync.UserRole;
import picocli.CommandLine.Parameters;

/// How a command about one story is told its [StoryTarget].
final class TargetOptions extends ServerOptions {
  @Parameters(index = "0", paramLabel = "STORY")
  String story;

  StoryTarget target() {
    require(Names.isValid(story), "a story's id is " + Names.RULE);
    return target(story, UserRole.REPORTER);
  }
}
