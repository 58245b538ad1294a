# Rui was told of Rui Costa's mentions

**How it showed.** "@Rui Costa, please check" listed the story under "For me" for the user "rui" too, who could take it for his task.

**Cause.** Nodes have no list of users, so a mention was indexed under every name that it could be.

**Fix.** A mention names the longest user that it can. The index knows every writer of its stories, so a question leaves out the mentions that could name a longer one of those.
That is decided when the list is asked for. Deciding when the story is indexed would depend on the order in which an index was built.

**Test.** `StoryIndexTest.aMentionOfRuiCostaIsNotForRui…`.

**Cost.** Until Rui Costa has written in some story on those homes, rui is still told, since "Costa" might be the comment's next word. Nobody is ever left out for a name that is no user's.
