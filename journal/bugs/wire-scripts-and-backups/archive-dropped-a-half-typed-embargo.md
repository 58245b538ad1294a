# `archive` dropped a half-typed embargo's block

**Found by** a developer, by reading.

**How it showed.** A story whose embargo was being retyped could not be released, but its successor could, under the old time.

**Cause.** The successor got only the last real time.

**Fix.** It now gets that time and then the mark, if any story that it closes has an unfinished embargo.

**Tests.** `ArchivingOracleTest.aHalfTypedEmbargo…`.
