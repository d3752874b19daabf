#!/usr/bin/env bash
# Usage: tests/promises/run.sh [WORKLOAD_FILE...]
# Runs each workload, and checks its history with the built-in checker and with check_history.py. The
# default is every file in workloads/ beside this script. It needs a release build, and PyNaCl.
# SEED replaces the files' seeds.
set -euo pipefail
script_directory=$(dirname "$(realpath "$0")")
bench=$script_directory/../../target/release/zkpot-bench
(($#)) || mapfile -t default_files < <(grep --files-without-match '^#.*Needs ' "$script_directory"/workloads/*.toml)

# Arguments: a workload file, and a directory for the run.
check_workload() {
  local command=("$bench" run "$1" ${SEED:+--seed "$SEED"} --directory "$2/run" --history "$2/history.json") status=0
  grep --quiet '^#.*count as missing' "$1" || command+=(--require-receipts)
  "$bench" prepare "$1" ${SEED:+--seed "$SEED"} || return
  case $(basename "$1" .toml) in
    backlog) command=("$script_directory/run_pinned.sh" 0,1 "${command[@]}") ;;
    repair) python3 "$script_directory/damage_files.py" 1 "$2"/run/validator-{0,1}/data & ;;
  esac
  "${command[@]}" || status=$?
  [[ $1 != *repair.toml ]] || wait $! || status=$?
  [[ -e $2/history.json ]] || return 1
  python3 "$script_directory/check_history.py" "$2/history.json" --mutate && return "$status"
}

failed_files=()
for file in "$@" "${default_files[@]}"; do
  directory=$(mktemp --directory)
  if check_workload "$file" "$directory"; then
    rm -r "$directory"
  else
    failed_files+=("$file")
    echo "$file failed; its history and logs are in $directory"
  fi
done
echo "failed workloads: ${failed_files[*]:-none}"
((${#failed_files[@]} == 0))
