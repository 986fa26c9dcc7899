//! All that one run of a program left behind, and how two such differ.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use holdfast_launcher::{Chunk, Sink};

/// How much of a line that differs is shown.
const QUOTED: usize = 100;

/// Writes each rank's output to a file of its own, since the order between ranks is a matter of timing.
pub struct ByRank(pub PathBuf);

impl Sink for ByRank {
    fn publish(&mut self, chunks: &[Chunk]) -> io::Result<()> {
        let append = |rank: u32| File::options().append(true).create(true).open(self.0.join(rank.to_string()));
        chunks.iter().try_for_each(|chunk| append(chunk.rank)?.write_all(&chunk.bytes))
    }
}

/// Something that a run wrote.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Product {
    Stdout(u32),
    File(PathBuf),
}

impl std::fmt::Display for Product {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Product::Stdout(rank) => write!(out, "the stdout of rank {rank}"),
            Product::File(path) => write!(out, "the file {}", path.display()),
        }
    }
}

/// A folder with `stdout/RANK`, `stderr/RANK` and the run's directory as `files`.
pub struct Outputs(pub PathBuf);

impl Outputs {
    pub fn products(&self) -> BTreeSet<Product> {
        let ranks = fs::read_dir(self.0.join("stdout")).into_iter().flatten().flatten();
        let ranks = ranks.filter_map(|file| file.file_name().to_str()?.parse().ok()).map(Product::Stdout);
        let folder = self.0.join("files");
        let files = walkdir::WalkDir::new(&folder).into_iter().flatten().filter(|entry| entry.file_type().is_file());
        ranks
            .chain(files.filter_map(|file| Some(Product::File(file.path().strip_prefix(&folder).ok()?.into()))))
            .collect()
    }

    fn path(&self, product: &Product) -> PathBuf {
        match product {
            Product::Stdout(rank) => self.0.join(format!("stdout/{rank}")),
            Product::File(path) => self.0.join("files").join(path),
        }
    }

    /// The first difference in each product, leaving out the lines and file names that contain an `ignored` text.
    pub fn differences(&self, other: &Outputs, ignored: &[String]) -> io::Result<BTreeMap<Product, String>> {
        let (ours, theirs, mut found) = (self.products(), other.products(), BTreeMap::new());
        for product in ours.union(&theirs) {
            let difference = match product {
                Product::File(path) if mentions(path.as_os_str().as_encoded_bytes(), ignored) => None,
                _ if !ours.contains(product) || !theirs.contains(product) => Some("only one run wrote it".into()),
                _ => first_difference(&self.path(product), &other.path(product), ignored)?,
            };
            found.extend(difference.map(|difference| (product.clone(), difference)));
        }
        Ok(found)
    }
}

fn mentions(bytes: &[u8], ignored: &[String]) -> bool {
    !ignored.is_empty() && str::from_utf8(bytes).is_ok_and(|text| ignored.iter().any(|word| text.contains(word)))
}

/// The lines of a file that count. Where it is not text, they are merely pieces.
struct Lines<'a> {
    file: BufReader<File>,
    ignored: &'a [String],
    line: Vec<u8>,
    number: u64,
    offset: u64,
}

impl<'a> Lines<'a> {
    fn open(path: &Path, ignored: &'a [String]) -> io::Result<Lines<'a>> {
        Ok(Lines { file: BufReader::new(File::open(path)?), ignored, line: Vec::new(), number: 0, offset: 0 })
    }

    /// Leaves `line` empty at the end.
    fn advance(&mut self) -> io::Result<()> {
        loop {
            (self.number, self.offset) = (self.number + 1, self.offset + self.line.len() as u64);
            self.line.clear();
            io::Read::take(&mut self.file, 1 << 20).read_until(b'\n', &mut self.line)?;
            if self.line.is_empty() || !mentions(&self.line, self.ignored) {
                return Ok(());
            }
        }
    }

    fn quoted(&self) -> Option<String> {
        let text = str::from_utf8(&self.line).ok().filter(|text| !text.contains('\0'))?;
        Some(if text.is_empty() { "(the end)".into() } else { text.trim_end().chars().take(QUOTED).collect() })
    }
}

fn first_difference(one: &Path, other: &Path, ignored: &[String]) -> io::Result<Option<String>> {
    let (mut one, mut other) = (Lines::open(one, ignored)?, Lines::open(other, ignored)?);
    loop {
        one.advance()?;
        other.advance()?;
        if one.line != other.line {
            let alike = one.line.iter().zip(&other.line).take_while(|(a, b)| a == b).count() as u64;
            return Ok(Some(match one.quoted().zip(other.quoted()) {
                Some((first, second)) => format!("line {}\n      {first}\n      {second}", one.number),
                None => format!("byte {}", one.offset + alike),
            }));
        } else if one.line.is_empty() {
            return Ok(None);
        }
    }
}
