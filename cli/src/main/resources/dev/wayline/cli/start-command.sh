# shellcheck shell=bash
# Becomes a guarded command once the guards know its ID, and gives it what the CLI's caller passed.
#
# The arguments are the directory, the CLI's ID, SHELLOPTS, BASHOPTS, the signals to ignore, the soft
# limit on open files, and the command.
wayline_directory=$1
# The trap runs only if `exec` fails, which the exit status cannot tell from a failure of the command.
trap ': >"$wayline_directory/not-started"' EXIT
echo "$PPID $$" >"$1/processes" || exit
until test -e "$1/guarded" && test -s "$1/permit"; do kill -0 "$2" && sleep 0.005 || exit; done

# shellcheck disable=SC2086 # These are lists.
if test "$5"; then trap '' $5 2>/dev/null; fi
if test "$6"; then ulimit -S -n "$6"; fi
# The launcher has renamed the variables that the JVM must not see, or that bash changes.
if [[ -v WAYLINE_CALLER_VARIABLES ]]; then
  for wayline_name in $WAYLINE_CALLER_VARIABLES; do
    wayline_saved_name=WAYLINE_CALLER_$wayline_name
    unset "$wayline_name"
    if [[ -v $wayline_saved_name ]]; then export "$wayline_name=${!wayline_saved_name}"; fi 2>/dev/null
  done
  unset "${!WAYLINE_CALLER_@}"
  # `exec` subtracts 1.
  ((SHLVL++))
fi
# Bash rewrites SHELLOPTS and BASHOPTS from its own options.
# shellcheck disable=SC2086
if test "$4"; then shopt -s ${4//:/ } 2>/dev/null; else shopt -s execfail; fi
# shellcheck disable=SC2086
set +p ${3:+-o ${3//:/ -o }} -- "${@:7}"
# Under errexit, a refused `exec` outside `eval` would skip the trap.
eval 'exec -- "$@"' || exit
