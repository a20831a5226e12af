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

# Runs its arguments with a free port in the background, and sets $address.
start_listener() {
  local output line
  exec {output}< <(exec "$@" --listen 127.0.0.1:0)
  listener_pids+=($!)
  while read -r -u "$output" line; do
    if [[ $line =~ ^Listening\ on\ ([^ ]+) ]]; then
      address=${BASH_REMATCH[1]}
      return
    fi
  done
  echo "$* ended before it listened" >&2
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
