#!/bin/bash
# Measures the banks' latency in one run, in which periods without a reader, with `ledger watch` on a backlog, and
# with a control take turns. The control keeps the reader's processors busy, and asks no node for anything.
# Usage: benchmarks/watch.sh NEW_DIRECTORY NODE_COUNT TRANSFERS_PER_S [BASE_PORT [ROUND_COUNT]]
# It uses all processors. `dimora` and `dimora-testbed` must be in PATH.
set -euo pipefail
mkdir "$1"
cd "$1"
node_count=$2 transfers_per_s=$3 port=${4:-7400} round_count=${5:-6} warmup_s=10 period_s=4
export DIMORA_CLUSTER=cluster/cluster.toml DIMORA_KEY=cluster/operators/operator-0.key
node_pids=()
# An auditor has a machine of its own, so the last two processors are kept for the reader.
mapfile -t cpus < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
reader_cpus=${cpus[-2]},${cpus[-1]}
taskset -pc "$(IFS=,; echo "${cpus[*]:0:${#cpus[@]}-2}")" $$ >/dev/null

run_period() { timeout $period_s taskset -c "$reader_cpus" sh -c "$1" || true; }

# With pruning the testbed reads no statement after the load. The limit is too high to prune a block.
cat >load.toml <<END
cluster = { node_count = $node_count, pruned_log_mib = 100000 }
phase = [{ duration_s = $((warmup_s + 3 * period_s * round_count)), transfers_per_s = $transfers_per_s }]
END
dimora-testbed prepare load.toml --dir cluster \
  --addresses "$(seq -s, -f '127.0.0.1:%g' "$port" $((port + node_count - 1)))" >/dev/null
trap 'kill -KILL "${node_pids[@]}"' EXIT
for ((node = 0; node < node_count; node++)); do
  dimora node run --config cluster/node-$node/node.toml >node-$node.log 2>&1 &
  node_pids+=($!)
done
dimora-testbed run load.toml --attach cluster --json --quiet >report.json &
load_pid=$!
until { dimora status --json 2>/dev/null || true; } | jq -e '.rates.settled_per_s > 0' >/dev/null; do sleep 0.05; done
sleep $warmup_s &
warmup_pid=$!
for _ in 1 2 3; do
  sleep 2
  start_ms=$(date +%s%3N)
  taskset -c "$reader_cpus" dimora ledger positions >/dev/null
  echo "positions: $(($(date +%s%3N) - start_ms)) ms"
done
wait $warmup_pid
backlog_height=$(dimora status --json | jq .block_height)
for ((round = 0; round < round_count; round++)); do
  sleep $period_s
  run_period "while dimora ledger watch --to-height $backlog_height; do :; done" |
    taskset -c "$reader_cpus" wc -l >>line_counts
  run_period 'sha256sum /dev/zero & sha256sum /dev/zero'
done
wait $load_pid || true
# The first second of a period can overlap the previous period.
jq -r --argjson warmup $warmup_s --argjson period $period_s --argjson rounds "$round_count" '
  (["no reader", "backlog", "control"] | to_entries[]) as {key: $index, value: $name}
  | [range($rounds) as $round | ($warmup + (3 * $round + $index) * $period) as $start
    | .timeline[$start + 1:$start + $period][].p99_ms] | sort
  | "\($name): the p99 of a second has the quartiles \([.[(1, 2, 3) * length / 4 | floor]]) ms"' report.json
jq -r '"lateness \(.generator_lateness_p99_ms) ms, violations \(.violations)"' report.json
echo "outcomes/s: $(awk -v period=$period_s '{printf "%d ", $1 / period}' line_counts)"
