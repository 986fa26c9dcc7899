//! The file of `-configfile`, which has a program and its options on each line.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

/// Its words, with `:` between the lines. `#` begins a comment, even within a word.
/// A backslash continues a line, or keeps a space or `#`. Any other stays, as under MPICH.
pub fn words(text: &[u8]) -> Vec<OsString> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    let mut bytes = text.iter().copied().filter(|byte| *byte != b'\r').chain([b'\n']).peekable();
    let (mut words, mut word) = (Vec::<OsString>::new(), Vec::new());
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' if bytes.peek().is_some_and(|next| b" \t\n#".contains(next)) => {
                word.extend(bytes.next().filter(|next| *next != b'\n'))
            }
            b'#' => while bytes.next_if(|next| *next != b'\n').is_some() {},
            b' ' | b'\t' | b'\n' => {
                words.extend((!word.is_empty()).then(|| OsString::from_vec(std::mem::take(&mut word))));
                if byte == b'\n' && words.last().is_some_and(|last| last != ":") {
                    words.push(":".into());
                }
            }
            _ => word.push(byte),
        }
    }
    words.pop_if(|last| last == ":");
    words
}

#[cfg(test)]
mod tests {
    #[test]
    fn backslashes_stay_and_a_comment_cuts_a_word_as_under_mpich() {
        assert_eq!(super::words(br"./a a\tb a\\b x#c d"), ["./a", r"a\tb", r"a\\b", "x"]);
    }

    #[test]
    fn a_file_reads_the_same_however_it_was_saved() {
        let plain = "# two programs\n-n 2 \\\n  ./a my\\ file # the ocean\n\n-n 1\t./b x\\#y :\n";
        for text in [plain.into(), plain.replace('\n', "\r\n"), format!("\u{feff}{}", plain.trim_end())] {
            assert_eq!(super::words(text.as_bytes()), ["-n", "2", "./a", "my file", ":", "-n", "1", "./b", "x#y"]);
        }
    }
}
