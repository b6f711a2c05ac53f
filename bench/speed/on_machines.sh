#!/usr/bin/env bash
# The steady state on several machines. Run each command on the machines that it names, all with the same settings.
set -euo pipefail

usage() {
  cat <<END
Usage: on_machines.sh COMMAND

  nodes MACHINE [FLAGS]    On each of MACHINES, counted from 0: start its nodes
  init                     Once: found the cluster
  load MACHINE             On each of MACHINES: send its part of the preload to its own nodes
  timed FROM [FLAGS]       On another machine: the benchmark, from that entry of the stream
  plan                     Print the stream, whose preload ends at --to

MACHINES     Their names, between spaces       KEYS     A folder made by tidecp keys
FOLDER       For the nodes' data               RESULTS  For logs and timelines
NODES_EACH   Nodes on a machine [1]            ZONES    Machines take these in turn [1]
WINDOW       Nonzeros [30G]                    SEED     Of the stream [1]
TIMED        Seconds of the first run [360]    TIDECP   The program [tidecp]
BATCH        Entries, in the preload [100k]    IN_FLIGHT  Batches of each machine [20]
END
}

: "${NODES_EACH:=1}" "${ZONES:=1}" "${WINDOW:=30G}" "${SEED:=1}" "${TIMED:=360}" "${TIDECP:=tidecp}"
: "${BATCH:=100k}" "${IN_FLIGHT:=20}"
readonly FIRST_PORT=7000
read -ra machines <<<"${MACHINES:-}"

# Each node has a port for clients, and the next for its peers.
addresses() {
  local machine node all=()
  for machine in "${machines[@]}"; do
    for ((node = 0; node < NODES_EACH; ++node)); do all+=("$1$machine:$((FIRST_PORT + 2 * node + $2))"); done
  done
  local IFS=,
  echo "${all[*]}"
}

client() {
  "$TIDECP" "$@" --url "$(addresses https:// 0)" --ca-file "$KEYS/ca.pem" --token-file "$KEYS/admin.token"
}

plan() { "$TIDECP" bench --window "$WINDOW" --seconds "$TIMED" --seed "$SEED" --plan; }

start_nodes() {
  local node
  for ((node = 0; node < NODES_EACH; ++node)); do
    "$TIDECP" node --dir "$FOLDER/$node" --host 0.0.0.0 --advertise "${machines[$1]}" \
      --port $((FIRST_PORT + 2 * node)) --peers "$(addresses '' 1)" --zone "zone-$(($1 % ZONES))" \
      --credentials "$KEYS" --retain-hours 8 --timeline "$RESULTS/timeline-$node.json" "${@:2}" \
      >>"$RESULTS/node-$node.log" 2>&1 &
    echo $! >"$RESULTS/node-$node.pid"
  done
}

# A batch's body is a third of its traffic, so each machine makes the batches that its nodes take.
load() {
  local stream copies=${#machines[@]}
  read -ra stream <<<"$(plan)"
  machines=("${machines[$1]}")
  client generate "${stream[@]}" --batch-entries "$BATCH" --concurrency "$IN_FLIGHT" \
    --copies "$copies" --copy "$1" >"$RESULTS/load.json" 2>"$RESULTS/load.log"
}

timed() {
  local stream
  read -ra stream <<<"$(plan | sed 's/ --to .*//')"
  client bench "${stream[@]}" --retain-hours 8 --from "$1" --preload 0 --readers 400 --patience 600 "${@:2}"
}

case ${1:-} in
  nodes) start_nodes "${@:2}" ;;
  init) client init ;;
  load) load "$2" ;;
  timed) timed "${@:2}" ;;
  plan) plan ;;
  *) usage >&2 && exit 2 ;;
esac
