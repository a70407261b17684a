# shellcheck shell=bash
# Functions that run the stages of a check side by side. Source this file in the repository's root.

log_directory=$(mktemp -d)
trap 'rm -rf "$log_directory"' EXIT
read -ra all_cpus < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')

# run_stage NAME COMMAND... prints the command's output once it has ended. A failure is
# recorded for check_stages, so that the later stages still run.
run_stage() {
  local name=$1 start_seconds=$SECONDS result=passed
  shift
  "$@" >"$log_directory/$name.log" 2>&1 || result=FAILED
  {
    flock 9
    printf '== %s\n' "$name"
    grep -v '\[no test files\]$' "$log_directory/$name.log" || true
    printf '%-20s %s in %d s, at %d s\n' "$name" "$result" $((SECONDS - start_seconds)) "$SECONDS" | tee -a "$log_directory/summary"
  } 9>"$log_directory/lock"
}

# check_stages waits for the running stages, and exits if any stage so far has failed.
check_stages() {
  wait
  if grep FAILED "$log_directory/summary" >&2; then
    exit 1
  fi
}

# start_lane INDEX COUNT FUNCTION runs the function on its own share of the processors, so that
# no other lane makes its tests miss a wall-clock limit. With under 8 per lane, the lanes run in turn.
start_lane() {
  local share=$((${#all_cpus[@]} / $2))
  if ((share < 8)); then
    "$3"
    return
  fi
  (
    cpus=("${all_cpus[@]:$1*share:share}")
    taskset --cpu-list --pid "$(IFS=,; echo "${cpus[*]}")" "$BASHPID" >/dev/null
    "$3"
  ) &
}
