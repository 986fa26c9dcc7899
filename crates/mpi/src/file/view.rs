//! Which bytes of a file a rank sees.

use std::cell::RefCell;

use crate::datatype::{Layout, Type};
use crate::error::{Result, ensure, error};
use crate::handles::Global;

const PREDEFINED: [&str; 3] = ["native", "internal", "external32"];
/// The program's own representations. They convert nothing, and so are other names for the native one.
static REGISTERED: Global<RefCell<Vec<String>>> = Global::new(RefCell::new(Vec::new()));

fn find_representation(name: &[u8]) -> Option<String> {
    let registered = REGISTERED.borrow();
    let mut known = PREDEFINED.into_iter().chain(registered.iter().map(String::as_str));
    known.find(|it| it.as_bytes().eq_ignore_ascii_case(name)).map(String::from)
}

pub fn register_representation(name: &[u8]) -> Result {
    ensure!(find_representation(name).is_none(), DupDatarep, "{} is taken", name.escape_ascii());
    REGISTERED.borrow_mut().push(String::from_utf8_lossy(name).into());
    Ok(())
}

/// A run of bytes in the file type.
struct Run {
    offset: u64,
    length: u64,
    /// The bytes of the runs before it.
    before: u64,
}

/// A *position* counts the bytes that the view shows, and an *offset* all the bytes of the file.
pub struct View {
    pub displacement: u64,
    pub elementary: Type,
    pub file_type: Type,
    pub representation: String,
    runs: Vec<Run>,
    /// Of the file type, as it is in the file.
    size: u64,
    extent: u64,
}

/// Refuses a type whose data do not lie in order.
fn require_ascending(layout: &Layout, may_overlap: bool) -> Result {
    let mut least = 0;
    let ascends = layout.runs(0, 1, 0, &mut |offset, length| {
        offset >= std::mem::replace(&mut least, if may_overlap { offset } else { offset + length as isize })
    });
    ensure!(ascends, Io, "a type of the view has displacements that are negative, decrease or overlap");
    Ok(())
}

impl View {
    /// A type's data may overlap only in a file that is not written.
    pub fn new(
        displacement: u64,
        elementary: Type,
        file_type: Type,
        representation: &[u8],
        is_read_only: bool,
    ) -> Result<View> {
        let known = find_representation(representation);
        let representation =
            known.ok_or_else(|| error!(Datarep, "{} is not registered", representation.escape_ascii()))?;
        let view = View { displacement, elementary, file_type, representation, runs: Vec::new(), size: 0, extent: 0 };
        let (unit, layout) = (view.layout_of(&view.elementary), view.layout_of(&view.file_type));
        [unit, layout].into_iter().try_for_each(|it| require_ascending(it, is_read_only))?;
        ensure!(layout.size.is_multiple_of(unit.size), Type, "the file type is not made of the elementary type");
        let (mut runs, mut size) = (Vec::<Run>::new(), 0);
        layout.runs(0, 1, 0, &mut |offset, length| {
            let (offset, length) = (offset as u64, length as u64);
            match runs.last_mut() {
                Some(last) if last.offset + last.length == offset => last.length += length,
                _ => runs.push(Run { offset, length, before: size }),
            }
            size += length;
            true
        });
        Ok(View { extent: layout.extent().max(0) as u64, runs, size, ..view })
    }

    pub fn is_external(&self) -> bool {
        self.representation == "external32"
    }

    /// Where a datatype's bytes are in the file.
    pub fn layout_of<'a>(&self, datatype: &'a Type) -> &'a Layout {
        if self.is_external() { &datatype.external } else { &datatype.layout }
    }

    /// The bytes of one elementary type in the file.
    pub fn unit(&self) -> u64 {
        self.layout_of(&self.elementary).size.max(1) as u64
    }

    pub fn is_empty(&self) -> bool {
        self.size == 0
    }

    /// The offset of a position, and how many bytes follow there without a gap.
    pub fn locate(&self, position: u64) -> (u64, u64) {
        if self.is_empty() {
            return (self.displacement, 0);
        }
        let (tile, within) = (position / self.size, position % self.size);
        let run = &self.runs[self.runs.partition_point(|run| run.before <= within) - 1];
        let offset = self
            .displacement
            .saturating_add(tile.saturating_mul(self.extent))
            .saturating_add(run.offset + within - run.before);
        (
            offset,
            if run.length == self.extent && self.runs.len() == 1 { u64::MAX } else { run.before + run.length - within },
        )
    }

    /// The first position that is not within a file of this size.
    pub fn end(&self, file_size: u64) -> u64 {
        // Offsets never decrease along a view, as the standard demands.
        let (mut low, mut high) = (0, if self.is_empty() { 0 } else { i64::MAX as u64 });
        while low < high {
            let middle = low + (high - low) / 2;
            if self.locate(middle).0 < file_size { low = middle + 1 } else { high = middle }
        }
        low
    }
}
