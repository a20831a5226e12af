# Shared by check-compatibility and create-compatibility-fixture. Needs the Git history.
# Builds the commit $release_commit, sets $released and $current to the two launchers, and changes
# to a temporary directory.
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
current=$root/ember
released=$root/target/releases/$release_commit/ember
if [[ ! -x $released ]]; then
  mkdir -p "${released%/*}"
  git -C "$root" archive "$release_commit" | tar --extract --directory "${released%/*}"
fi
"$released" --version >/dev/null

directory=$(mktemp -d)
trap 'stop_listeners; rm -rf "$directory"' EXIT
cd "$directory"
listener_pids=()

# Runs its arguments with a free port in the background, and sets $address, which for a dashboard is
# its login URL.
start_listener() {
  local output line
  exec {output}< <(exec "$@" --listen 127.0.0.1:0)
  listener_pids+=($!)
  while read -r -u "$output" line; do
    if [[ $line =~ ^(Listening\ on|Dashboard:)\ ([^ ]+) ]]; then
      address=${BASH_REMATCH[2]}
      return
    fi
  done
  echo "$* ended before it listened" >&2
  return 1
}

# Runs the dashboard of launcher $1 on ./server until a search finds the file name $2, and then
# stops all listeners.
search_dashboard() {
  local launcher=$1 file_name=$2 attempt page
  start_listener "$launcher" archive dashboard --data server
  for attempt in {1..100}; do
    page=$(curl --silent --fail --noproxy '*' --oauth2-bearer "${address##*=}" \
      "${address%/login*}/?q=$file_name")
    if [[ $page == *">$file_name</strong>"* ]]; then
      stop_listeners
      return
    fi
    sleep 0.2
  done
  echo "the dashboard of $launcher did not find $file_name in $attempt attempts" >&2
  return 1
}

stop_listeners() {
  local pid
  for pid in "${listener_pids[@]}"; do
    kill "$pid"
    wait "$pid" || true
  done
  listener_pids=()
}
