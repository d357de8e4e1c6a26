# Bash completion for pagelend. It takes commands and options from --help.

_pagelend() {
  local program=$1 current=$2 previous=$3 path=() help word at

  for ((at = 1; at < COMP_CWORD; at++)); do
    if [[ ${COMP_WORDS[at]} == -- ]]; then
      ((at + 1 < COMP_CWORD)) || mapfile -t COMPREPLY < <(compgen -c -- "$current")
      return
    fi
  done

  help=$("$program" --help 2>/dev/null)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ ${help#*Subcommands:} == *$'\n'"  $word "* && $help == *Subcommands:* ]] || break
    path+=("$word")
    help=$("$program" "${path[@]}" --help 2>/dev/null)
  done

  local words=""
  if [[ $current == -* ]]; then
    words=$(sed -nE 's/^  (-.,)?(--[a-z-]+).*/\2/p' <<<"$help")
  elif [[ $previous == --* && $help =~ "  $previous "([a-z]+\|[a-z|]+) ]]; then
    words=${BASH_REMATCH[1]//|/ }
  elif [[ $help == *Subcommands:* ]]; then
    words=$(sed -nE 's/^  ([a-z-]+) .*/\1/p' <<<"${help#*Subcommands:}")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
}

complete -o default -F _pagelend pagelend
