# Completion of cairn for fish. The program itself says what fits.
function __cairn_complete
    set -l words (commandline -opc)
    set -l current (commandline -ct)
    set -l plain (string unescape -- $current)
    set -l answer ($words[1] --complete words $words[2..] "$plain" 2>/dev/null)
    switch "$answer[1]"
        case files
            __fish_complete_path "$current"
        case folders
            __fish_complete_directories "$current"
        case words
            string join -- \n $answer[2..]
    end
end
complete -c cairn -f -a '(__cairn_complete)'
