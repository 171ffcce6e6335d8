#!/bin/bash
# Times the operators' commands and a resumption on 4 nodes and 2,400 banks.
# Usage: benchmarks/operators.sh NEW_DIRECTORY LOAD_SECONDS TRANSFERS_PER_S [BASE_PORT]
# `dimora` and `dimora-testbed` must be in PATH.
set -euo pipefail
mkdir "$1"
cd "$1"
load_seconds=$2 transfers_per_s=$3 port=${4:-7400}
export DIMORA_CLUSTER=cluster/cluster.toml
key=cluster/operators/operator-0.key
operator=(--key $key --timeout 60s)
node_pids=()

# Prints the wall time of the command, and the number of lines of its output.
time_command() {
  local label=$1 start_ms line_count
  shift
  start_ms=$(date +%s%3N)
  line_count=$("$@" | wc -l)
  echo "$label: $(($(date +%s%3N) - start_ms)) ms, $line_count lines"
}

start_nodes() {
  for node in 0 1 2 3; do
    dimora node run --config cluster/node-$node/node.toml >>node-$node.log 2>&1 &
    node_pids[node]=$!
  done
}

time_reads() {
  local height
  height=$(dimora status --json | jq '[.nodes[].block_height] | min')
  time_command positions dimora ledger positions "${operator[@]}"
  time_command commands dimora ledger commands "${operator[@]}"
  time_command "transfers --limit" dimora ledger transfers --limit 100 "${operator[@]}" 2>/dev/null
  time_command "transfers --bank" dimora ledger transfers --bank bank-1000 "${operator[@]}"
  time_command "transfers --from" dimora ledger transfers --limit 100 --from "$start_time" "${operator[@]}" 2>/dev/null
  time_command "watch, 1,000 blocks" dimora ledger watch --to-height $((height < 1000 ? height : 1000)) "${operator[@]}"
}

cat >load.toml <<END
cluster.node_count = 4
banks.batching = [{ ranks = [1, 2400], size = [100, 100] }]
phase = [{ duration_s = $load_seconds, transfers_per_s = $transfers_per_s }]
END
dimora-testbed prepare load.toml --dir cluster \
  --addresses "$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 3)))" >/dev/null
trap 'kill -KILL "${node_pids[@]}"' EXIT
start_nodes
dimora cluster found --key $key >/dev/null
start_time=$(date -u +%FT%TZ)
echo "An empty ledger"
time_reads

# The timeout skips the testbed's audit, which would read the whole history.
timeout $((load_seconds + 4)) dimora-testbed run load.toml --attach cluster >load.log 2>&1 &
sleep $((load_seconds / 2 + 5))
start_time=$(date -u +%FT%TZ)
time_command "positions under load" dimora ledger positions "${operator[@]}"
wait $! || true
transfer_count=$(dimora ledger positions --json "${operator[@]}" | jq '.totals[0].debit_count')
echo "A ledger of $transfer_count transfers and $(du -sm cluster/node-0/data | cut -f1) MiB"
time_reads

kill -KILL "${node_pids[@]}"
wait 2>/dev/null
rm -r cluster/node-[23]/data
for node in 0 1; do
  time_command export dimora resume export --config cluster/node-$node/node.toml --output $node.report
done
time_command plan dimora resume plan 0.report 1.report cluster/node-0/data --base base --output record.json
dimora admin sign record.json --key $key >/dev/null
for node in 0 1 2 3; do
  time_command "install on node $node" dimora resume install record.json --base base \
    --config cluster/node-$node/node.toml --output $node.json &
done
wait
dimora resume start record.json ./[0-3].json >/dev/null
for node in 0 1 2 3; do cp cluster/cluster.toml cluster/node-$node/; done
start_nodes
time_command "start, to the first receipt" dimora transfer send --key cluster/banks/bank-1.key \
  --to bank-2 --amount 0.01 --timeout 10m 2>/dev/null
time_command "history on all nodes" dimora status --wait 10m --history
