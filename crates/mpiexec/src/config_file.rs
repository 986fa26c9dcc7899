//! The file of `-configfile`, which has a program and its options on each line.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};

use anyhow::{Result, bail};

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

/// As [`words`], for Open MPI's `--app`. Version 4 cuts a line at any `//`, and version 5 at none. So it begins a comment
/// where it stands alone, and stays within a path or URL. At the edge of a word it could be either.
pub fn words_of_app(text: &[u8]) -> Result<Vec<OsString>> {
    let mut kept = Vec::new();
    for line in text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).split(|byte| *byte == b'\n') {
        let pieces = line.split_inclusive(u8::is_ascii_whitespace);
        kept.extend(pieces.take_while(|piece| piece.trim_ascii() != b"//").flatten().chain(b"\n"));
    }
    let words = words(&kept);
    if let Some(word) = words.iter().find(|it| it.as_bytes().starts_with(b"//") || it.as_bytes().ends_with(b"//")) {
        bail!("{word:?} begins a comment for Open MPI 4 and not for 5; begin a comment with `#`, or write one slash");
    }
    Ok(words)
}

#[cfg(test)]
mod tests {
    #[test]
    fn slashes_in_an_app_file_are_a_comment_or_part_of_a_word_or_refused() {
        let text = "// two programs\r\n-n 2 a --days 30 // --days 2\n-n 1 b s3://c d//e\t//\n# f//\n";
        let words = ["-n", "2", "a", "--days", "30", ":", "-n", "1", "b", "s3://c", "d//e"];
        assert_eq!(super::words_of_app(text.as_bytes()).unwrap(), words);
        assert!(super::words_of_app(b"a 30// 2").is_err() && super::words_of_app(b"a //--days 2").is_err());
    }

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
