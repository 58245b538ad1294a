# Chooses a node's heap. launch.sh sources it. journal/decisions/heap-and-collector.md has the figures.

# Prints the most nodes that CONFIG puts on one host. All loopback addresses are one host.
nodes_on_a_host() {
  { grep -sEo '"url" *: *"[^"]*"' -- "$1" || true; } | sort -u |
    sed -E 's|.*//||; s|:[0-9]+"$||; s/^(127\..*|localhost|\[::1\])$/loopback/' | sort | uniq -c |
    awk '$1 > most { most = $1 } END { print most ? most : 1 }'
}

# Prints the megabytes that this process's control groups allow, or nothing. That is the least of the limits of its own
# group and of all above it, in version 1 or 2. A container sees its own group at the top. ROOT is for tests.
container_limit() {
  local top=${1:-}/sys/fs/cgroup controllers group file bytes least=
  [[ -r ${1:-}/proc/self/cgroup ]] || return 0
  while IFS=: read -r _ controllers group; do
    [[ -z $controllers || ,$controllers, == *,memory,* ]] || continue
    while :; do
      for file in "$top$group/memory.max" "$top/memory$group/memory.limit_in_bytes"; do
        bytes=$(cat -- "$file" 2>/dev/null) || continue
        [[ $bytes =~ ^[0-9]{1,18}$ ]] && ((bytes < ${least:-bytes + 1})) && least=$bytes
      done
      [[ $group == /* ]] || break
      group=${group%/*}
    done
  done <"${1:-}/proc/self/cgroup"
  echo "${least:+$((least >> 20))}"
}

# Prints the megabytes that each of COUNT nodes may keep resident: its part of half of the machine, of 24 GiB, and of
# three quarters of the container's LIMIT, if there is one.
resident_share() {
  local machine
  machine=$(awk '/^MemTotal:/ { print int($2 / 1024) }' /proc/meminfo 2>/dev/null) ||
    machine=$(($(sysctl -n hw.memsize 2>/dev/null || echo 0) >> 20))
  local all=$((machine / 2 < 24576 ? machine / 2 : 24576))
  [[ -z ${2:-} ]] || all=$(($2 * 3 / 4 < all ? $2 * 3 / 4 : all))
  echo $((all / $1))
}

# Prints the megabytes of the heap that QUILLHOUSE_JAVA_OPTS sets, or nothing.
own_heap() {
  [[ ${QUILLHOUSE_JAVA_OPTS:-} =~ .*(-Xmx|-XX:MaxHeapSize=)([0-9]+)([gGmMkK]?) ]] || return 0
  case ${BASH_REMATCH[3]} in
    [gG]) echo $((10#${BASH_REMATCH[2]} << 10)) ;;
    [mM]) echo $((10#${BASH_REMATCH[2]})) ;;
    [kK]) echo $((10#${BASH_REMATCH[2]} >> 10)) ;;
    *) echo $((10#${BASH_REMATCH[2]} >> 20)) ;;
  esac
}

# Adds to `options` those for a node that may keep MEGABYTES resident, in a container with this LIMIT if there is one.
# With too few, jvm.options stands as it is, unless even that would not fit the container.
#
# Stories and other work may use all of the heap. But the limits on the size of one text or request are those of 512 MB,
# so that whatever one node takes, every other can serve. The heap is not touched in advance, so a node starts at once
# and an idle one stays small.
choose_heap() {
  local outside=300 least=384 usual=512 roomy=1024 most=1536 own
  local heap=$(($1 - outside > most ? most : $1 - outside))
  own=$(own_heap)
  if [[ -n $own ]]; then
    # All of an operator's heap counts for the limits.
    heap=$own
  elif ((heap >= roomy)); then
    options+=("-Xmx${heap}m" "-Dquillhouse.limitsMegabytes=$usual")
  elif [[ -n ${2:-} ]] && (($2 - outside < usual)); then
    options+=("-Xmx$(($2 - outside > least ? $2 - outside : least))m")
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
