#!/bin/bash
# Usage: [JOBS=1] run_matrix.sh [REGEX]
# Runs the cases of seqlink-isolation-benchmark that match REGEX. Each job needs about 6 cores and 6 GiB.
set -euo pipefail
program=${SEQLINK_BUILD_DIRECTORY:-$(dirname "$0")/../../../build/release}/bin/seqlink-isolation-benchmark

list_cases() {
  local size_and_count size client_count retry worker
  echo "unconfirmed --size 4K --depth 16 --seconds 30"
  echo "unconfirmed --size 1M --depth 16 --seconds 30"
  for retry in none same-session new-session; do
    echo "rolling --size 16M --paused 40 --depth 1 --retry $retry --seconds 24"
  done
  for size_and_count in 4K:1000 4M:100 16M:30 64M:10; do
    size=${size_and_count%:*} client_count=${size_and_count#*:}
    for retry in none same-session new-session; do
      echo "pause --size $size --clients $client_count --retry $retry"
      echo "pause --size $size --clients 1000 --healthy 100 --paced --retry $retry --seconds 15"
    done
    echo "pause --size $size --clients $client_count --saturating --retry new-session"
    echo "pause --size $size --clients $client_count --healthy 3 --paused 1 --retry same-session"
  done
  echo "pause --size 4K --clients 1000 --depth 256"
  echo "pause --size 4M --clients 1000 --depth 1 --seconds 25"
  for worker in "" " --worker"; do
    for size in 4M 16M 64M; do
      echo "kill --size $size$worker"
    done
    echo "unread --size 16M --clients 1 --depth 100$worker"
    echo "unread --size 16M --clients 20 --depth 8$worker"
    echo "replies --size 64K --clients 1 --depth 50000 --seconds 5$worker"
    echo "replies --size 4M --clients 1 --depth 1500 --seconds 5$worker"
    echo "replies --size 64M --clients 1 --depth 80 --seconds 5$worker"
    echo "replies --size 16M --clients 40 --depth 8 --seconds 5$worker"
    echo "replies --size 1M --clients 1000 --depth 5 --seconds 5$worker"
  done
  echo "fifo --depth 10000"
}

list_cases | grep -E -- "${1:-.}" | xargs -L 1 -P "${JOBS:-1}" "$program"
