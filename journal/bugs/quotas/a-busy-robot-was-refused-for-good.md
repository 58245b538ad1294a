# A busy robot was refused for good after 3.5 hours

**How it showed.** A reviewer worked out that a robot which changes 200 figures every 5 s reaches
`pieces_per_story` in 3.5 hours. From then on it could not even delete.

**Cause.** That limit, a million separate changes by one user, was added so that
[browsers could open any story](story-that-browsers-do-not-open.md). It did not achieve that.

**Fix.** The limit is removed. An honest robot and a hostile reporter make the same pieces, and a
limit on their rate would bound nothing. `bytes_per_story` still holds, at about five million.

**Test.** `UserShareLimitsTest.aRobotThatHasMadeAMillionSeparateChangesMayGoOn`.

**Cost.** A hostile reporter can again hide about five million pieces in a story, and not one million.
