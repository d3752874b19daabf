#!/bin/bash
# Starts the validators of a directory from `write_ledger`, and times reads from the other end of `delay_link`.
# Usage: time_reads.sh ZKPOT HOST_DIRECTORY CLIENT_NAMESPACE_FILE PATTERN, which selects the reads by name.
program=$1 directory=$2 client="nsenter --net=$3" pattern=$4 url=https://10.9.0.1:7101
cd "$directory" || exit
process_ids=()
trap 'kill "${process_ids[@]}"; wait; rm -rf output' EXIT
for index in 0 1 2 3; do
    "$program" validator --config "validator-$index/validator.toml" 2> "validator-$index/validator.log" &
    process_ids+=($!)
done
for port in 7101 7103 7105 7107; do
    until curl --noproxy '*' -skf -o /dev/null "https://10.9.0.1:$port/ready"; do sleep 0.5; done
done
rm -rf operator-0/state member.pem
config="--config operator-0/operator.toml"
"$program" key export-pem operator-0/operator.key --output member.pem > /dev/null
fetch="curl --noproxy * -skf --cert member.pem"
set -f

get_cpu_ms() { for id in "${process_ids[@]:0:4}"; do cat "/proc/$id/stat"; done | awk '{ sum += $14 + $15 } END { print sum * 10 }'; }
get_received_bytes() { $client awk '/delay0/ { print $2 }' /proc/net/dev; }

time_read() {
    [[ $1 =~ $pattern ]] || return 0
    rm -rf output
    local cpu_ms bytes
    cpu_ms=$(get_cpu_ms) bytes=$(get_received_bytes)
    /usr/bin/time -o time.txt -f '%e s, client %U+%S CPU-s, %M KiB' timeout 200 $client "${@:2}" > /dev/null 2> error.txt || echo "failed: $(tail -c 300 error.txt)"
    echo "$1: $(tail -1 time.txt), validators $(($(get_cpu_ms) - cpu_ms)) CPU-ms, $((($(get_received_bytes) - bytes) / 1000)) KB"
}

# The validators' time for each of many requests on one connection, including TLS and HTTP.
time_route() {
    [[ route-$1 =~ $pattern ]] || return 0
    local count=$2 cpu_ms
    $fetch -H 'Accept: application/octet-stream' "$url/${3//INDEX/[1-10]}" > /dev/null || [[ $1 == absent* ]] || echo "failed: $3"
    cpu_ms=$(get_cpu_ms)
    $fetch -H 'Accept: application/octet-stream' "$url/${3//INDEX/[1-$count]}" > /dev/null
    echo "route-$1: $((($(get_cpu_ms) - cpu_ms) * 1000 / count)) CPU-us"
}

time_read status "$program" status $config
time_read show "$program" ledger show $config
time_read balances "$program" ledger balances $config
time_read configuration "$program" ledger configuration $config
time_read checkpoint "$program" ledger checkpoint $config --output output
time_read statement-all "$program" ledger statement $config --output output
time_read statement-bank "$program" ledger statement $config --bank bank-7 --output output
time_read statement-bank-again "$program" ledger statement $config --bank bank-8 --output output
time_read payouts "$program" ledger payouts $config --output output
time_read export-all "$program" ledger export $config --output output
time_read audit-all "$program" audit $config
if "$program" audit --help | grep -q payments-only; then
    time_read export-payments "$program" ledger export $config --payments-only --output output
    time_read audit-payments "$program" audit $config --payments-only
fi

if [[ explorer =~ $pattern ]]; then
    $client "$program" explorer $config > explorer.txt 2>&1 &
    process_ids+=($!)
    until explorer_url=$(grep -o 'http://[^ ]*' explorer.txt); do sleep 0.2; done
    for path in status final-round banks rounds/1 banks/7 banks/8; do
        time_read "explorer-$path" curl --noproxy '*' -sf "${explorer_url%/}/api/$path"
    done
fi

# PYTHON is an interpreter that has the package. Each time includes its start.
if [[ -v PYTHON ]]; then
    for call in 'fetch_metric()' 'fetch_leaderboard()' 'fetch_statement()' 'fetch_statement(bank="bank-7")'; do
        time_read "python-$call" "$PYTHON" -c "import zkpot; zkpot.Bank('operator-0/operator.toml').$call"
    done
fi

count=${REQUEST_COUNT:-500}
id=$("$program" --json ledger show --round 1 $config | grep -o '_\?id": *"[0-9a-f]\{64\}' | tail -1 | grep -o '[0-9a-f]*$')
time_route header $count "v1/records/1/header?repetition=INDEX"
time_route result $count "v1/banks/INDEX/results?limit=1"
time_route results-36 $((count / 20)) "v1/banks/INDEX/results?limit=36"
time_route entry $count "v1/records/1/entries/$id?repetition=INDEX"
time_route adjacent $count "v1/records/1/entries/$id/adjacent?repetition=INDEX"
time_route transaction $count "v1/records/1/transactions/$id?repetition=INDEX"
time_route absent-transaction $count "v1/records/1/transactions/$(printf '%064d' 0)?repetition=INDEX"
time_route page-of-1 $count "v1/records/1/transactions?limit=1&first_index=INDEX"
time_route balances $count "v1/balances?repetition=INDEX"
time_route status $count "v1/status?repetition=INDEX"
time_route commitments $count "v1/records/1/commitments/INDEX"
