//! All that one run of a program left behind.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use holdfast_launcher::{Chunk, Retry, Sink};

use super::comparison::{Finding, compare};

/// Writes each rank's output to a file of its own, since the order between ranks is a matter of timing.
pub struct ByRank(pub PathBuf);

impl Sink for ByRank {
    fn publish(&mut self, chunks: &[Chunk], _: Retry) -> io::Result<()> {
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
    fn products(&self) -> BTreeSet<Product> {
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

    /// How many of the `products` are files that the run has made or changed in its copy of `original`.
    pub fn count_written<'a>(&self, products: impl Iterator<Item = &'a Product>, original: &Path) -> usize {
        let modified = |path: PathBuf| fs::metadata(path).and_then(|it| it.modified()).ok();
        let is_written = |product: &&Product| match product {
            Product::File(path) => modified(self.path(product)) != modified(original.join(path)),
            Product::Stdout(_) => false,
        };
        products.filter(is_written).count()
    }

    /// How each product of any run compares. Lines, and files with names, that contain an `ignored` text are left out.
    pub fn findings(&self, undisturbed: &[&Outputs], ignored: &[String]) -> io::Result<BTreeMap<Product, Finding>> {
        let all: BTreeSet<_> = undisturbed.iter().chain([&self]).flat_map(|run| run.products()).collect();
        let counts = |product: &Product| match product {
            Product::File(path) => !ignored.iter().any(|text| path.to_string_lossy().contains(text)),
            Product::Stdout(_) => true,
        };
        let find = |product| {
            let paths: Vec<_> = undisturbed.iter().map(|run| run.path(&product)).collect();
            let finding = compare(&Vec::from_iter(paths.iter().map(PathBuf::as_path)), &self.path(&product), ignored)?;
            Ok((product, finding))
        };
        all.into_iter().filter(counts).map(find).collect()
    }
}
