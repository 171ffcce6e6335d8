#!/bin/bash
# Measures the rate of `ledger watch` and the banks' latency beside it, with one transfer per request.
# Usage: benchmarks/watch.sh NEW_DIRECTORY NODE_COUNT TRANSFERS_PER_S [BASE_PORT [ROUND_COUNT]]
# It uses all processors. `dimora` and `dimora-testbed` must be in PATH.
set -euo pipefail
mkdir "$1"
cd "$1"
node_count=$2 transfers_per_s=$3 port=${4:-7400} round_count=${5:-3} load_seconds=10
export DIMORA_CLUSTER=cluster/cluster.toml DIMORA_KEY=cluster/operators/operator-0.key
node_pids=()
# An auditor has a machine of its own, so the last two processors are kept for the reader.
cpu_count=$(nproc)
shared_cpus=0-$((cpu_count - 3)) reader_cpus=$((cpu_count - 2))-$((cpu_count - 1))
taskset -pc $shared_cpus $$ >/dev/null

get_height() { dimora status --json | jq '[.nodes[].block_height] | min'; }

# Runs the load, and prints its latency beside that of the command, which starts with the load.
measure_latency() {
  local label=$1
  shift
  dimora-testbed run load.toml --attach cluster --json --quiet >report.json &
  local load_pid=$!
  sleep 1
  "$@" >reader.log
  wait $load_pid
  jq -j --arg name "$label" '"\($name): p50 \(.latency_ms.p50), p99 \(.latency_ms.p99),"
    + " lateness \(.generator_lateness_p99_ms) ms"' report.json
  echo "$(<reader.log)"
}

# Reads the backlog again and again on the processors `$1`.
read_backlog() {
  local start_ms line_count=0
  start_ms=$(date +%s%3N)
  while (($(date +%s%3N) - start_ms < load_seconds * 1000)); do
    line_count=$((line_count + $(taskset -c "$1" sh -c "dimora ledger watch --to-height $backlog_height | wc -l")))
  done
  echo "; $((line_count * 1000 / ($(date +%s%3N) - start_ms))) outcomes/s"
}

# The control: the reader's processors are as busy, and no node serves anything.
occupy_reader_cpus() {
  timeout $load_seconds taskset -c $reader_cpus sh -c 'sha256sum /dev/zero & sha256sum /dev/zero' || true
}

follow_ledger() {
  timeout $load_seconds taskset -c $reader_cpus dimora ledger watch --from-height "$(get_height)" >/dev/null || true
}

read_positions() {
  local start_ms
  for _ in 1 2 3 4; do
    sleep 2
    start_ms=$(date +%s%3N)
    taskset -c $reader_cpus dimora ledger positions >/dev/null
    echo -n "; $(($(date +%s%3N) - start_ms)) ms"
  done
  echo
}

cat >load.toml <<END
cluster.node_count = $node_count
banks.batching = [{ ranks = [1, 2400], size = [1, 1] }]
phase = [{ duration_s = $load_seconds, transfers_per_s = $transfers_per_s }]
END
dimora-testbed prepare load.toml --dir cluster \
  --addresses "$(seq -s, -f '127.0.0.1:%g' "$port" $((port + node_count - 1)))" >/dev/null
trap 'kill -KILL "${node_pids[@]}"' EXIT
for ((node = 0; node < node_count; node++)); do
  dimora node run --config cluster/node-$node/node.toml >node-$node.log 2>&1 &
  node_pids+=($!)
done
measure_latency "first load" true
backlog_height=$(get_height)
for ((round = 0; round < round_count; round++)); do
  measure_latency "no reader" true
  measure_latency "backlog" read_backlog $reader_cpus
  measure_latency "control" occupy_reader_cpus
done
measure_latency "backlog, shared CPUs" read_backlog $shared_cpus
measure_latency "positions" read_positions
measure_latency "following" follow_ledger
