//! Arguments that are pointers. The library is given a converted copy, and what it writes there is converted back when
//! the copy is dropped, at the end of the call.

use smallvec::SmallVec;

use crate::library::{INTERFACE, Interface, call, symbol};
use crate::values::{DISTRIBUTION, DISTRIBUTION_SIZE, ERROR, FLAVOR, Integers, KEYVAL, Kind, MODEL, ORDER, RANK, TAG};

/// As the program has it. The library's has all bits set.
pub const IN_PLACE: usize = 1;
/// Fills a copy that the library may or may not write. It is no handle, and no value that is converted.
const UNWRITTEN: u32 = 0x8080_8080;

/// What an array holds.
pub trait Item: Copy {
    /// What the library takes for no array.
    const NULL: usize = 0;
    /// The size of one in 32-bit words, in the program and in the library.
    fn words(self) -> (usize, usize) {
        (1, 1)
    }
    fn read(self, program: &[u32], library: &mut [u32]);
    fn write(self, library: &[u32], program: &mut [u32]);
}

pub fn join(words: &[u32]) -> usize {
    words.iter().rfold(0, |value, word| value << 32 | *word as usize)
}

pub fn split(value: usize, words: &mut [u32]) {
    words.iter_mut().zip([value as u32, (value >> 32) as u32]).for_each(|(word, half)| *word = half);
}

impl Item for Kind {
    fn words(self) -> (usize, usize) {
        (2, if self == Kind::File { 2 } else { 1 })
    }

    fn read(self, program: &[u32], library: &mut [u32]) {
        split(self.to_library(join(program)), library);
    }

    fn write(self, library: &[u32], program: &mut [u32]) {
        split(self.to_program(join(library)), program);
    }
}

impl Item for &Integers {
    fn read(self, program: &[u32], library: &mut [u32]) {
        library[0] = self.to_library(program[0] as i32) as u32;
    }

    fn write(self, library: &[u32], program: &mut [u32]) {
        program[0] = self.to_program(library[0] as i32) as u32;
    }
}

/// A sum of such integers.
#[derive(Clone, Copy)]
pub struct Flags(pub &'static Integers);

impl Item for Flags {
    fn read(self, program: &[u32], library: &mut [u32]) {
        library[0] = self.0.flags_to_library(program[0] as usize) as u32;
    }

    fn write(self, library: &[u32], program: &mut [u32]) {
        program[0] = self.0.flags_to_program(library[0] as i32) as u32;
    }
}

/// The program's has source, tag and error before its private words, and the library's after its two.
#[derive(Clone, Copy)]
pub struct Status;

static STATUS_FIELDS: [&Integers; 3] = [&RANK, &TAG, &ERROR];

impl Status {
    /// Lets a callback of the program's edit the library's status.
    ///
    /// # Safety
    /// `library` must point to one.
    pub unsafe fn lend<T>(self, library: usize, edit: impl FnOnce(usize) -> T) -> T {
        // SAFETY: the caller says so.
        let (library, mut status) = (unsafe { std::slice::from_raw_parts_mut(library as *mut u32, 5) }, [0; 8]);
        self.write(library, &mut status);
        let result = edit(status.as_mut_ptr() as usize);
        self.read(&status, library);
        result
    }
}

impl Item for Status {
    const NULL: usize = 1;

    fn words(self) -> (usize, usize) {
        (if *INTERFACE == Interface::Standard { 8 } else { 6 }, 5)
    }

    fn read(self, program: &[u32], library: &mut [u32]) {
        library[..2].copy_from_slice(&program[3..5]);
        STATUS_FIELDS.iter().enumerate().for_each(|(at, field)| field.read(&program[at..], &mut library[2 + at..]));
    }

    fn write(self, library: &[u32], program: &mut [u32]) {
        program[3..5].copy_from_slice(&library[..2]);
        for (at, field) in STATUS_FIELDS.iter().enumerate().filter(|(at, _)| library[2 + at] != UNWRITTEN) {
            field.write(&library[2 + at..], &mut program[at..]);
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    In,
    Out,
    InOut,
}

/// The library's copy of an array of the program's.
pub struct Converted<T: Item> {
    item: T,
    program: *mut u32,
    access: Access,
    library: SmallVec<[u32; 32]>,
}

impl<T: Item> Converted<T> {
    /// # Safety
    /// `program` must be null or point to `length` items, for as long as the result lasts.
    #[inline(never)]
    pub unsafe fn new(item: T, program: usize, length: usize, access: Access) -> Self {
        let (program, (theirs, ours)) = (program as *mut u32, item.words());
        let mut library = SmallVec::from_elem(UNWRITTEN, if program.is_null() { 0 } else { length * ours });
        for (index, copy) in library.chunks_mut(ours).enumerate().filter(|_| access != Access::Out) {
            // SAFETY: the caller says so.
            item.read(unsafe { std::slice::from_raw_parts(program.add(index * theirs), theirs) }, copy);
        }
        Converted { item, program, access, library }
    }

    pub fn pointer(&mut self) -> usize {
        if self.program.is_null() { T::NULL } else { self.library.as_mut_ptr() as usize }
    }
}

impl<T: Item> Drop for Converted<T> {
    #[inline(never)]
    fn drop(&mut self) {
        let (theirs, ours) = self.item.words();
        let copies = self.library.chunks(ours).enumerate().filter(|_| self.access != Access::In);
        for (index, copy) in copies.filter(|(_, copy)| copy.iter().any(|word| *word != UNWRITTEN)) {
            // SAFETY: the caller of `new` said so.
            self.item.write(copy, unsafe { std::slice::from_raw_parts_mut(self.program.add(index * theirs), theirs) });
        }
    }
}

/// An attribute's value. Some of the predefined ones point to an integer with a meaning.
pub struct Attribute {
    program: *mut *const i32,
    meaning: Option<&'static Integers>,
    library: *const i32,
}

impl Attribute {
    const UNWRITTEN: *const i32 = std::ptr::without_provenance(0x8080_8080_8080_8080);

    /// # Safety
    /// `program` must be valid for writing, for as long as the result lasts.
    pub unsafe fn new(program: usize, keyval: usize) -> Attribute {
        Attribute { program: program as _, meaning: Attribute::meaning(keyval), library: Attribute::UNWRITTEN }
    }

    pub fn meaning(keyval: usize) -> Option<&'static Integers> {
        const HOST: i32 = 0x6440_0003;
        const IO: i32 = 0x6440_0005;
        const WIN_CREATE_FLAVOR: i32 = 0x6600_0007;
        const WIN_MODEL: i32 = 0x6600_0009;
        match KEYVAL.to_library(keyval as i32) {
            HOST | IO => Some(&RANK),
            WIN_CREATE_FLAVOR => Some(&FLAVOR),
            WIN_MODEL => Some(&MODEL),
            _ => None,
        }
    }

    pub fn pointer(&mut self) -> usize {
        &raw mut self.library as usize
    }
}

impl Drop for Attribute {
    fn drop(&mut self) {
        if self.library == Attribute::UNWRITTEN {
            return;
        }
        // SAFETY: those attributes point to an integer, and the caller of `new` vouches for the rest.
        unsafe { *self.program = self.meaning.and_then(|it| it.find(*self.library)).map_or(self.library, |it| it) };
    }
}

/// The integers that a datatype was made with. Those of an array include its order and distribution.
pub struct Contents {
    program: *mut i32,
    datatype: usize,
}

impl Contents {
    /// # Safety
    /// `program` must have room for all of them, for as long as the result lasts.
    pub unsafe fn new(program: usize, datatype: usize) -> Contents {
        Contents { program: program as _, datatype: Kind::Datatype.to_library(datatype) }
    }

    pub fn pointer(&mut self) -> usize {
        self.program as usize
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        const SUBARRAY: i64 = 13;
        const DARRAY: i64 = 14;
        let mut envelope = [0_i64; 5];
        let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|index| envelope.as_mut_ptr().wrapping_add(index) as usize);
        // SAFETY: the call writes at most eight bytes to each.
        unsafe { call!("Type_get_envelope_c"(self.datatype, a, b, c, d, e) -> i32) };
        let [count, .., combiner] = envelope;
        if self.program.is_null() || ![SUBARRAY, DARRAY].contains(&combiner) {
            return;
        }
        // SAFETY: the caller of `new` said so.
        let integers = unsafe { std::slice::from_raw_parts_mut(self.program, count as usize) };
        let dimensions = if combiner == DARRAY { integers[2] as usize } else { 0 };
        // From the end: the order, and then for each dimension its processes, block size and distribution.
        let sets = [
            (Some(&ORDER), 1),
            (None, dimensions),
            (Some(&DISTRIBUTION_SIZE), dimensions),
            (Some(&DISTRIBUTION), dimensions),
        ];
        let sets = sets.into_iter().flat_map(|(set, count)| std::iter::repeat_n(set, count));
        for (integer, set) in integers.iter_mut().rev().zip(sets) {
            *integer = set.map_or(*integer, |set| set.to_program(*integer));
        }
    }
}

/// An error's or the library's description, for which Open MPI's programs have less room than MPICH's.
pub struct Text {
    program: *mut u8,
    length: *mut i32,
    room_in_open_mpi: usize,
    library: Vec<u8>,
}

impl Text {
    /// # Safety
    /// Both must be valid as the call needs them, for as long as the result lasts.
    pub unsafe fn new(program: usize, length: usize, room_in_open_mpi: usize) -> Text {
        Text { program: program as _, length: length as _, room_in_open_mpi, library: vec![0; 8192] }
    }

    pub fn pointer(&mut self) -> usize {
        self.library.as_mut_ptr() as usize
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        let room = if *INTERFACE == Interface::OpenMpi { self.room_in_open_mpi } else { self.library.len() };
        let length = self.library[..room - 1].iter().take_while(|byte| **byte != 0).count();
        self.library[length] = 0;
        if !self.program.is_null() && !self.length.is_null() {
            // SAFETY: the caller of `new` said so, and the library's text fits the standard's limit.
            unsafe { (self.program.copy_from(self.library.as_ptr(), length + 1), *self.length = length as i32) };
        }
    }
}

pub fn buffer(address: usize) -> usize {
    if address == IN_PLACE { usize::MAX } else { address }
}

/// `MPI_BUFFER_AUTOMATIC`, in the standard's interface and in the library.
const AUTOMATIC: (usize, usize) = (2, usize::MAX - 1);

pub fn attached(address: usize) -> usize {
    if address == AUTOMATIC.0 { AUTOMATIC.1 } else { address }
}

/// Where the library puts the address of a buffer that it detaches, which is converted after the call.
pub struct Detached(pub usize);

impl Drop for Detached {
    fn drop(&mut self) {
        // SAFETY: see the crate's documentation.
        let address = unsafe { (self.0 as *mut usize).as_mut() };
        address.filter(|it| **it == AUTOMATIC.1).into_iter().for_each(|it| *it = AUTOMATIC.0);
    }
}

pub fn weights(address: usize) -> usize {
    let unweighted = if *INTERFACE == Interface::Standard { 10 } else { 2 };
    let name = ["MPI_UNWEIGHTED\0", "MPI_WEIGHTS_EMPTY\0"].get(address.wrapping_sub(unweighted));
    // SAFETY: each is a pointer that the library exports.
    name.map_or(address, |name| unsafe { *(symbol(name) as *const usize) })
}

/// A count, of which the upper half may be undefined.
pub fn length(count: usize) -> usize {
    (count as i32).max(0) as usize
}

/// How many ranks an all-to-all on the program's communicator is with.
pub fn peers(comm: usize) -> usize {
    let (comm, mut is_inter, mut size) = (Kind::Comm.to_library(comm), 0_i32, 0_i32);
    // SAFETY: each call writes one integer.
    unsafe {
        call!("Comm_test_inter"(comm, &raw mut is_inter as usize) -> i32);
        match is_inter {
            0 => call!("Comm_size"(comm, &raw mut size as usize) -> i32),
            _ => call!("Comm_remote_size"(comm, &raw mut size as usize) -> i32),
        };
    }
    size as usize
}

/// The sum of an array of lengths.
///
/// # Safety
/// It must have `count` integers.
pub unsafe fn sum(lengths: usize, count: usize) -> usize {
    // SAFETY: the caller says so.
    (0..count).map(|index| length(unsafe { *(lengths as *const i32).add(index) } as usize)).sum()
}

/// How many neighbours this rank sends to, or receives from.
pub fn neighbours(comm: usize, sending: bool) -> usize {
    const GRAPH: i32 = 1;
    const CART: i32 = 2;
    const DIST_GRAPH: i32 = 3;
    let (comm, mut answers) = (Kind::Comm.to_library(comm), [0_i32; 3]);
    let [first, second, third] = [0, 1, 2].map(|index| answers.as_mut_ptr().wrapping_add(index) as usize);
    let read = |address: usize| {
        // SAFETY: it is one of the three.
        unsafe { *(address as *const i32) }
    };
    // SAFETY: each call writes one integer to each address.
    let (_, count) = unsafe {
        call!("Topo_test"(comm, first) -> i32);
        match read(first) {
            CART => (call!("Cartdim_get"(comm, first) -> i32), 2 * read(first)),
            GRAPH => {
                call!("Comm_rank"(comm, first) -> i32);
                (call!("Graph_neighbors_count"(comm, read(first) as usize, second) -> i32), read(second))
            }
            DIST_GRAPH => (
                call!("Dist_graph_neighbors_count"(comm, first, second, third) -> i32),
                read(if sending { second } else { first }),
            ),
            _ => (0, 0),
        }
    };
    count as usize
}
