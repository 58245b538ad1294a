# Chooses the JVM's options for a command, and execs it. The launchers of a checkout and of a release
# both source this file, and set these before they call `launch`:
#
#   JAVA_HOME, class_path, main   what to run
#   jars                          the folder with RocksDB's native library
#   node_options, cache           a node's jvm.options, and its AOT cache, which may be missing
#   release, commit               the name of the build
#   options                       an array of further JVM options

# With no locale, as under cron or in a container, the JVM would read "zoë" and "zoé" as one name.
if [[ $(locale charmap 2>/dev/null) == ANSI_X3.4-1968 ]]; then export LC_ALL=C.UTF-8; fi

# shellcheck source=heap.sh
source "${BASH_SOURCE[0]%/*}/heap.sh"

launch() {
  # Netty's leak detection names the code that forgot to release a buffer. It is off because it takes
  # stack traces on the network's path; neither its gain nor its cost was measured, and it has no
  # journal entry. If direct memory grows, set -Dio.netty.leakDetection.level=paranoid in
  # QUILLHOUSE_JAVA_OPTS.
  options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    -XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem -XX:+DisplayVMOutputToStderr
    -Dio.netty.leakDetection.level=disabled -Xlog:disable -Xlog:all=warning:stderr
    "-Djava.library.path=$jars" "-Dquillhouse.release=$release" "-Dquillhouse.commit=$commit"
    ${options[@]+"${options[@]}"})

  case ${1:-} in
    node | up)
      # `up` hands its own options on to its nodes.
      options+=("@$node_options")
      if [[ $1 == node ]]; then
        local limit
        limit=$(container_limit)
        choose_heap "$(resident_share "$(nodes_on_a_host "${2:-}")" "$limit")" "$limit"
      fi
      # On one processor, two threads of the collector would only wait for each other.
      [[ $(nproc 2>/dev/null) == 1 ]] && options+=(-XX:ParallelGCThreads=1)
      # A cache that does not suit this JVM or its options is ignored. But the machine code in one
      # would be run unchecked, and crashes a processor that lacks an instruction of the builder's.
      # So AOTAdapterCaching is off. It gained nothing clear (starts of 797 and 783 ms, one run each:
      # journal/bugs/earlier.md). Turn it on only if the cache never leaves the machine that made it.
      [[ -f $cache && ! ${QUILLHOUSE_JAVA_OPTS:-} =~ Xshare|SharedArchive|AOT ]] &&
        options+=("-XX:AOTCache=$cache" '-Xlog:aot*=off,cds*=off:stderr'
          -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching)
      export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-2}
      ;;
    --version | init | token | inspect | status | cat | revoke) options+=(-XX:TieredStopAtLevel=1) ;;
    laptops)
      # A G1 pause would stop all laptops at once. The interval keeps ZGC from filling a large machine.
      options+=(-XX:+UseZGC -XX:ZCollectionIntervalMinor=1 -XX:InitialHeapSize=64m)
      ;;
  esac

  # The user's options come last and win, but the JVM refuses two collectors, or a start above the limit.
  local extra
  read -d '' -ra extra <<<"${QUILLHOUSE_JAVA_OPTS:-}" || true
  [[ ${QUILLHOUSE_JAVA_OPTS:-} =~ \+Use[A-Za-z1]+GC ]] && options+=(-XX:-UseG1GC -XX:-UseZGC)
  [[ ${QUILLHOUSE_JAVA_OPTS:-} =~ (-Xmx|-XX:MaxHeapSize=)[12]?[0-9]{1,2}[mM] ]] &&
    options+=(-XX:InitialHeapSize=16m -XX:MinHeapSize=16m -XX:NewSize=8m -XX:MaxNewSize=32m)

  exec "$JAVA_HOME/bin/java" "${options[@]}" ${extra[@]+"${extra[@]}"} -cp "$class_path" "$main" "$@"
}
