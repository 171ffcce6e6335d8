#!/bin/bash
# Measures the capacity of 4 nodes in requests of 100 transfers, on a ledger with preloaded ids.
# Usage: benchmarks/large_ledger.sh NEW_DIRECTORY random|time_ordered ID_COUNT [TRANSFERS_PER_S [SECONDS]]
# The rate must exceed the capacity. `dimora-testbed` must be in PATH. Alternate it with an ID_COUNT of 0.
set -euo pipefail
directory=$1 ids=$2 id_count=$3 transfers_per_s=${4:-2400000} load_seconds=${5:-12}
mkdir "$directory"
trap 'rm -r "$directory"' EXIT

cat >"$directory/load.toml" <<END
cluster = { node_count = 4, preloaded_id_count = $id_count }
banks = { ids = "$ids", batching = [{ ranks = [1, 2400], size = 100 }] }
phase = [{ duration_s = $load_seconds, transfers_per_s = $transfers_per_s }]
expect.goodput_window_s = [2, $load_seconds]
END
dimora-testbed run "$directory/load.toml" --dir "$directory/run" --presign --json --quiet | jq -r '
  def format_threads: group_by(.name) | map({name: .[0].name, percent: (map(.busy_percent) | add | round)})
    | sort_by(-.percent) | .[:9] | map("\(.name) \(.percent)%") | join(", ");
  "threads of the nodes: \([.nodes[].threads[]] | format_threads)",
  "thousands saved in each second: \([.timeline[].saved / 1000 | round] | join(" "))",
  "\(.goodput_per_s) transfers/s, \(.node_cores) cores, \([.nodes[].peak_rss_mib] | max) MiB,"
    + " p99 \(.latency_ms.p99) ms, lateness \(.generator_lateness_p99_ms) ms, violations \(.violations)"'
