# Chooses a node's heap. launch.sh sources it. journal/decisions/heap-and-collector.md has the figures.

# Prints the most nodes that CONFIG puts on one host. All loopback addresses are one host.
nodes_on_a_host() {
  { grep -sEo '"url" *: *"[^"]*"' -- "$1" || true; } | sort -u |
    sed -E 's|.*//||; s|:[0-9]+"$||; s/^(127\..*|localhost|\[::1\])$/loopback/' | sort | uniq -c |
    awk '$1 > most { most = $1 } END { print most ? most : 1 }'
}

# Prints the megabytes that each of COUNT nodes may keep resident: its part of half of the machine and of 24 GiB, and
# at most three quarters of its container's limit.
resident_share() {
  local machine limit=max
  machine=$(awk '/^MemTotal:/ { print int($2 / 1024) }' /proc/meminfo 2>/dev/null) ||
    machine=$(($(sysctl -n hw.memsize 2>/dev/null || echo 0) >> 20))
  local share=$(((machine / 2 < 24576 ? machine / 2 : 24576) / $1))
  [[ -r /sys/fs/cgroup/memory.max ]] && limit=$(</sys/fs/cgroup/memory.max)
  [[ $limit == max ]] || share=$(((limit >> 22) * 3 < share ? (limit >> 22) * 3 : share))
  echo $share
}

# Adds to `options` those for a node that may keep MEGABYTES resident. With too few, jvm.options stands as it is.
#
# The node's own limits are those of a heap of 512 MB, so they are the same on every machine. The memory beyond that is
# room for garbage, with which G1 seldom has to mark. It is not touched in advance, so a node starts at once and
# an idle one stays small.
choose_heap() {
  local outside=300 roomy=1024 most=1536 own=${QUILLHOUSE_JAVA_OPTS:-}
  local heap=$(($1 - outside > most ? most : $1 - outside))
  if [[ $own =~ .*-Xmx([0-9]+)([gGmM]?) ]]; then
    # All of an operator's heap counts for the limits.
    case ${BASH_REMATCH[2]} in
      [gG]) heap=$((BASH_REMATCH[1] << 10)) ;;
      [mM]) heap=${BASH_REMATCH[1]} ;;
      *) return 0 ;;
    esac
  elif ((heap >= roomy)); then
    options+=("-Xmx${heap}m" -Dquillhouse.budgetMegabytes=512)
  fi
  ((heap >= roomy)) || return 0

  # Without huge pages, a key's cache misses take nearly twice as long.
  local kept=$((heap > most ? most : heap))m
  options+=("-XX:InitialHeapSize=$kept" "-XX:MinHeapSize=$kept")
  grep -qsE '\[(always|madvise)]' /sys/kernel/mm/transparent_hugepage/enabled && options+=(-XX:+UseTransparentHugePages)

  # A pause takes 20 ms or more however little it collects, so it should be rare. One thread would take twice as long.
  local young=256m
  [[ $(nproc 2>/dev/null) == 1 ]] && young=128m
  options+=("-XX:NewSize=$young" "-XX:MaxNewSize=$young")
}
