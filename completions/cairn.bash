# Completion of cairn for bash. The program itself says what fits.
_cairn() {
  local answer
  mapfile -t answer < <("${1/#\~\//$HOME/}" --complete bash "${COMP_LINE:0:COMP_POINT}" "$2" 2>/dev/null)
  COMPREPLY=("${answer[@]:1}")
  case ${answer[0]-} in
    files) compopt -o default ;;
    folders) compopt -o dirnames ;;
    *) [[ ${COMPREPLY[0]-} != */ ]] || compopt -o nospace ;;
  esac
}
complete -F _cairn cairn
