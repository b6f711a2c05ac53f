#!/usr/bin/env bash
# Measures one node from a billion nonzeros on, at 1.5M entries/s on 8 cores, with and without readers.
#
#   bench/billion.sh load build/tidecp DIR   Fills DIR, once. About 5 minutes.
#   bench/billion.sh run build/tidecp DIR    Makes the two runs side by side. About 3 minutes.
#
# It needs 24 cores, 40 GB of memory and 30 GB of disk. SEED chooses the stream.
set -uo pipefail

(($# == 3)) || { echo "Usage: $0 load|run TIDECP DIR" >&2; exit 2; }
TIDECP=$(realpath "$2")
DIR=$(realpath -m "$3")
readonly TIDECP DIR PORT=21000 STREAM=(--entries 1.7G --seed "${SEED:-71}")

load() {
  rm -rf "$DIR/loaded"
  mkdir -p "$DIR"
  "$TIDECP" up --nodes 1 --dir "$DIR/loaded" --threads 20 --bulk-load --port $PORT >"$DIR/up.txt" 2>&1 &
  local up=$! status=0
  until [[ -e $DIR/loaded/cluster.json ]]; do
    kill -0 $up || return 1
    sleep 0.2
  done
  "$TIDECP" bench --url http://127.0.0.1:$PORT "${STREAM[@]}" --preload 1.5G --concurrency 1024 \
    --patience 600 --rate 1M --seconds 1 --readers 0 2>&1 | tail -12 || status=1
  # The idle node saves the tensor and drops its log, which makes each restart short.
  for _ in {1..180}; do
    (($(du -sm "$DIR/loaded" 2>/dev/null | cut -f1) < 6200)) && break
    sleep 1
  done
  kill $up
  wait $up
  du -sh "$DIR/loaded"
  return $status
}

# A node never writes to a log file of an earlier boot, so those can be hard links.
copy_loaded() {
  local file
  rm -rf "$1"
  mkdir -p "$1/node-0"
  cp "$DIR/loaded/founded-with" "$1"
  for file in "$DIR"/loaded/node-0/*; do
    if [[ ${file##*/} == log-* ]]; then ln "$file" "$1/node-0"; else cp "$file" "$1/node-0"; fi
  done
}

# Watches a process for the two minutes of the load.
report_memory() {
  local median peak
  median=$(for _ in {1..240}; do
    awk '/^VmRSS/ { print $2 }' "/proc/$1/status"
    sleep 0.5
  done | sort -n | sed -n 120p)
  peak=$(awk '/^VmHWM/ { print $2 }' "/proc/$1/status")
  awk -v median="$median" -v peak="$peak" 'BEGIN {
    printf "memory     median %.1f GB, peak %.1f GB: %.2fx\n", median * 1024e-9, peak * 1024e-9, peak / median }'
}

# The node takes 8 cores from `first` on, and the load the rest of `cores`.
run_one() {
  local first=$1 cores=$2 readers=$3 copy=$DIR/run-$1 flags=(--readers "$3") status=0
  ((readers == 0)) || flags+=(--exporter)
  copy_loaded "$copy"
  : >"$copy.txt"
  taskset -c "$first-$((first + cores - 1))" "$TIDECP" bench --nodes 1 --dir "$copy" \
    --port $((PORT + 2 * first)) "${STREAM[@]}" --from 1501M --preload 5M --patience 300 \
    --server-cpus "$first-$((first + 7))" --rate 1.5M --seconds 120 "${flags[@]}" >"$copy.txt" 2>&1 &
  local bench=$!
  echo "$readers readers, from core $first"
  until grep -q sending "$copy.txt" || ! kill -0 $bench 2>/dev/null; do sleep 0.2; done
  if grep -q sending "$copy.txt"; then
    report_memory "$(grep -oP '"pid": *\K\d+' "$copy/cluster.json" | tail -1)"
  fi
  wait $bench || status=1
  grep -E '^(load|freshness|cpu|a nonzero|readers|fit|checks)' "$copy.txt" || tail -5 "$copy.txt"
  rm -rf "$copy"
  return $status
}

# The two runs swap their cores from one call to the next.
run_both() {
  local half=$(($(nproc) / 2)) lower=0 status=0
  if rm "$DIR/swap" 2>/dev/null; then lower=400; else touch "$DIR/swap"; fi
  run_one 0 $half $lower >"$DIR/lower.txt" &
  local other=$!
  run_one $half $half $((400 - lower)) >"$DIR/upper.txt" || status=1
  wait $other || status=1
  cat "$DIR/lower.txt" "$DIR/upper.txt"
  return $status
}

case $1 in
  load) load ;;
  run) run_both ;;
  *) echo "$0: '$1' is neither load nor run" >&2; exit 2 ;;
esac
