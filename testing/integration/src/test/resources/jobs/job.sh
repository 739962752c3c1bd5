# shellcheck shell=sh
# The job of JavaJobWorker.java, for `wayline work`.
set -eu
read -r name step <<END
$(cat)
END
echo "$step" >>"$name.starts"
case $name in
  *short*) sleep 0.05 ;;
  *failing*) exit 1 ;;
  *) until test -e finish; do sleep 0.2; done ;;
esac
test -n "${WAYLINE_KEY:-}" || exit 0
printf %s "$step" >"$WAYLINE_NEW_STATE_FILE"
test -e finish ||
  printf '{"queue": "%s", "key": "%s", "body_text": "%s %d"}' \
    "$WAYLINE_QUEUE" "$name" "$name" $((step + 1)) >"$WAYLINE_FOLLOW_UPS_FILE"
