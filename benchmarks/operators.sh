#!/bin/bash
# Times the operators' commands and a resumption on 4 nodes and 2,400 banks.
# Usage: benchmarks/operators.sh NEW_DIRECTORY LOAD_SECONDS TRANSFERS_PER_S [BASE_PORT]
# `dimora` and `dimora-testbed` must be in PATH. It needs about 700 MB per million transfers.
# HISTORY_TIMEOUT limits the final wait for the restored nodes' history.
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
  local label=$1 start_ms
  shift
  start_ms=$(date +%s%3N)
  "$@" >"$label.out" 2>"$label.err" || echo "$label failed with $?: $(tail -c 200 "$label.err")"
  echo "$label: $(($(date +%s%3N) - start_ms)) ms, $(wc -l <"$label.out") lines"
}

start_nodes() {
  for node in 0 1 2 3; do
    dimora node run --config cluster/node-$node/node.toml >>node-$node.log 2>&1 &
    node_pids[node]=$!
  done
}

time_reads() {
  local height id
  height=$(dimora status --json | jq '[.nodes[].block_height] | min')
  time_command positions dimora ledger positions --json "${operator[@]}"
  time_command "verify positions" dimora verify positions positions.out
  time_command commands dimora ledger commands "${operator[@]}"
  time_command "transfers --limit" dimora ledger transfers --limit 100 --json "${operator[@]}"
  id=$(jq -r '.transfers[0].id // "none"' "transfers --limit.out")
  time_command "transfers --id" dimora ledger transfers --id "$id" "${operator[@]}"
  time_command "transfers --bank" dimora ledger transfers --bank bank-1000 "${operator[@]}"
  time_command "transfers --from" dimora ledger transfers --limit 100 --from "$start_time" "${operator[@]}"
  time_command "watch, 100 blocks" dimora ledger watch --from-height $((height / 2 + 1)) \
    --to-height $((height < 200 ? height : height / 2 + 100)) "${operator[@]}"
  time_command "positions --data" dimora ledger positions --data cluster/node-0/data
  time_command "transfers --data" timeout -s KILL 30 dimora ledger transfers --bank bank-1000 \
    --data cluster/node-0/data --scratch-dir .
}

# Registers and funds 2,400 more banks in one command.
onboard_banks() {
  local sequence
  sequence=$(dimora admin sequence "${operator[@]}")
  dimora admin create --sequence "$sequence" --output batch.json batch batch.csv
  dimora admin sign batch.json --key $key
  dimora admin submit batch.json "${operator[@]}"
}

cat >load.toml <<END
cluster.node_count = 4
banks.batching = [{ ranks = [1, 2400], size = [100, 100] }]
phase = [{ duration_s = $load_seconds, transfers_per_s = $transfers_per_s }]
END
mkdir keys
echo action,bank,public_key,amount,currency >batch.csv
for ((bank = 1; bank <= 2400; bank++)); do
  echo "register-bank,Member $bank,keys/$bank.key.pub,,"
  echo "fund,Member $bank,,1000.00,EUR"
done >>batch.csv
seq 2400 | xargs -P 8 -I{} dimora keygen --output keys/{}.key >/dev/null
dimora-testbed prepare load.toml --dir cluster \
  --addresses "$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 3)))" >/dev/null
trap 'kill -KILL "${node_pids[@]}"' EXIT
start_nodes
dimora cluster found --key $key >/dev/null
start_time=$(date -u +%FT%TZ)
echo "An empty ledger"
time_reads

# The timeout skips the testbed's audit, which would read the whole history and ignores SIGTERM.
timeout --foreground -s KILL $((load_seconds + 10)) dimora-testbed run load.toml --attach cluster >load.log 2>&1 &
sleep $((load_seconds / 2 + 5))
start_time=$(date -u +%FT%TZ)
time_command "positions under load" dimora ledger positions "${operator[@]}"
wait $! || true
transfer_count=$(dimora ledger positions --json "${operator[@]}" | jq '.totals[0].debit_count')
echo "A ledger of $transfer_count transfers and $(du -sm cluster/node-0/data | cut -f1) MiB"
time_reads
time_command "batch of 2,400 banks" onboard_banks

kill -KILL "${node_pids[@]}"
wait 2>/dev/null
rm -r cluster/node-[23]/data
disaster_ms=$(date +%s%3N)
for node in 0 1; do
  time_command export dimora resume export --config cluster/node-$node/node.toml --output $node.report
done
time_command plan dimora resume plan 0.report 1.report cluster/node-0/data --last-command 0 --base base --output record.json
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
  --to bank-2 --amount 0.01 --timeout 10m
echo "the whole resumption: $(($(date +%s%3N) - disaster_ms)) ms"
time_command "history on all nodes" dimora status --wait "${HISTORY_TIMEOUT:-1h}" --history
