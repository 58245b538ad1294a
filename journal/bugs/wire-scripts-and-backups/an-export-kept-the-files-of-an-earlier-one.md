# An export kept an earlier one's files of stories that had since been restricted

**Found by** an independent tester, by reading.

**How it showed.** A second export into one folder left the old file of a story that had since been restricted or purged, and `import` would have opened it to all staff. A story that was brought back from the spike between the two lists was in neither.

**Cause.** `export` only ever wrote files, and read each list once.

**Fix.** It moves such files into the subfolder `left-over`, where `import` does not look, and names each. It deletes none, since one may be the only copy of another cluster's story. The spike is read before and after the other list.

**Test.** `ExportCommandTest`.
