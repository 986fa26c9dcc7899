//! Reading an image. Everything is checked once, up front, so that the restorer can follow it blindly.

use core::ffi::CStr;

use crate::addresses::{PAGE, RESERVED, USER_END};
use crate::{Backing, Descriptor, Header, MAGIC, Origin, Record, Region, Run, Source, SourceKind, Span};

/// The most descriptors that Linux gives a process by default (`fs.nr_open`).
const DESCRIPTORS_MAX: u64 = 1 << 20;

/// What is wrong with an image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed(pub &'static str);

/// An image in which every index, span and address is in bounds.
#[derive(Clone, Copy)]
pub struct Image<'a> {
    /// Its header.
    pub header: Header,
    bytes: &'a [u8],
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed(otherwise)) }
}

fn entries<T: Record>(table: &[u8]) -> impl Iterator<Item = T> + Clone {
    table.chunks_exact(T::SIZE).filter_map(|mut entry| T::take(&mut entry))
}

impl<'a> Image<'a> {
    /// Checks the image at the start of `bytes`, reading its header and tables but none of its contents.
    pub fn decode(bytes: &'a [u8]) -> Result<Image<'a>, Malformed> {
        let header = Header::take(&mut &*bytes).ok_or(Malformed("it is shorter than a header"))?;
        require(header.magic == MAGIC, "it is not an image of this version")?;
        let bytes = bytes.get(..header.length as usize).ok_or(Malformed("it is cut short"))?;
        let image = Image { header, bytes };
        image.check_table::<Source>(header.sources)?;
        image.check_table::<Descriptor>(header.descriptors)?;
        image.check_table::<Region>(header.regions)?;
        image.check_table::<Run>(header.runs)?;
        require(header.names.end() <= header.length, "its names lie outside it")?;
        image.check_sources()?;
        image.check_descriptors()?;
        image.check_regions()?;
        Ok(image)
    }

    /// The sources, in the order of their indices.
    pub fn sources(&self) -> impl Iterator<Item = Source> + Clone {
        entries(&self.bytes[self.header.sources.range()])
    }

    /// The source that a descriptor or region of this image refers to.
    pub fn source(&self, index: u64) -> Source {
        let entry = &self.bytes[self.header.sources.range()][index as usize * Source::SIZE..];
        entries(entry).next().expect("the index was checked")
    }

    /// How many sources there are.
    pub fn source_count(&self) -> u64 {
        self.header.sources.length / Source::SIZE as u64
    }

    /// The descriptors, by rising number.
    pub fn descriptors(&self) -> impl Iterator<Item = Descriptor> + Clone {
        entries(&self.bytes[self.header.descriptors.range()])
    }

    /// The regions, by rising address.
    pub fn regions(&self) -> impl Iterator<Item = Region> + Clone {
        entries(&self.bytes[self.header.regions.range()])
    }

    /// The runs of a source or region of this image.
    pub fn runs(&self, span: Span) -> impl Iterator<Item = Run> + Clone {
        let table = &self.bytes[self.header.runs.range()];
        entries(&table[span.start as usize * Run::SIZE..span.end() as usize * Run::SIZE])
    }

    /// The bytes of a run of this image.
    pub fn contents(&self, run: Run) -> &'a [u8] {
        &self.bytes[run.contents.range()]
    }

    /// The name of a source of this image.
    pub fn name(&self, source: Source) -> &'a CStr {
        self.checked_name(source).expect("the name was checked")
    }

    fn checked_name(&self, source: Source) -> Option<&'a CStr> {
        CStr::from_bytes_with_nul(self.bytes[self.header.names.range()].get(source.name.range())?).ok()
    }

    fn check_table<T: Record>(&self, span: Span) -> Result<(), Malformed> {
        let table = self.bytes.get(span.range()).ok_or(Malformed("a table lies outside it"))?;
        require(entries::<T>(table).count() * T::SIZE == table.len(), "a table has an unreadable entry")
    }

    fn check_runs(&self, span: Span, within: Span) -> Result<(), Malformed> {
        require(span.end() <= self.header.runs.length / Run::SIZE as u64, "a run is missing")?;
        let mut floor = within.start;
        for run in self.runs(span) {
            require(run.contents.end() <= self.header.length, "a run's contents lie outside it")?;
            let end = run.position.saturating_add(run.contents.length);
            require(floor <= run.position && end <= within.end(), "a run is out of place")?;
            floor = end;
        }
        Ok(())
    }

    fn check_sources(&self) -> Result<(), Malformed> {
        for source in self.sources() {
            require(self.checked_name(source).is_some(), "a name is unreadable")?;
            require(source.size <= i64::MAX as u64, "a file is too large")?;
            self.check_runs(source.runs, Span::between(0, source.size))?;
        }
        Ok(())
    }

    fn check_descriptors(&self) -> Result<(), Malformed> {
        let mut floor = 0;
        for descriptor in self.descriptors() {
            require((floor..DESCRIPTORS_MAX).contains(&descriptor.number), "a descriptor is out of order")?;
            floor = descriptor.number + 1;
            let limit = match descriptor.origin {
                Origin::Provided | Origin::Duplicate => DESCRIPTORS_MAX,
                Origin::Stream => 3,
                Origin::Opened => self.source_count(),
            };
            require(descriptor.target < limit, "a descriptor refers to nothing")?;
        }
        Ok(())
    }

    fn check_regions(&self) -> Result<(), Malformed> {
        let mut floor = PAGE;
        for region in self.regions() {
            let (start, end) = (region.addresses.start, region.addresses.end());
            require(floor <= start && start < end && end <= USER_END, "a region is out of order")?;
            require((start | end | region.offset).is_multiple_of(PAGE), "a region is not whole pages")?;
            require(end <= RESERVED.start || RESERVED.end <= start, "a region overlaps the restorer")?;
            floor = end;
            if matches!(region.backing, Backing::Private | Backing::Shared) {
                require(region.source < self.source_count(), "a region refers to nothing")?;
                let kind = self.source(region.source).kind;
                require(matches!(kind, SourceKind::Installed | SourceKind::Nameless), "a region cannot be mapped")?;
            }
            self.check_runs(region.runs, region.addresses)?;
        }
        Ok(())
    }
}
