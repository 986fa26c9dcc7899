//! Datatypes: a [`Layout`] that says where the bytes are, and the recipe by which the program built it.

pub mod arrays;
mod column;
pub mod description;
pub mod external;
mod layout;
mod operand;
pub mod predefined;
mod section;

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

pub use column::Column;
pub use layout::{Block, Element, Layout};
pub use operand::{Family, Operand, Scalar};
pub use section::Section;

use crate::attributes::Attributes;
use crate::handles::{Handle, object};

pub type Type = Rc<Datatype>;

pub struct Datatype {
    handle: Handle<Datatype>,
    pub layout: Rc<Layout>,
    pub recipe: Recipe,
    /// What predefined operations see in one item: so many operands side by side. `None` if they do not apply.
    pub operands: Option<(Operand, usize)>,
    pub committed: Cell<bool>,
    pub name: RefCell<Vec<u8>>,
    pub attributes: Attributes,
    description: OnceCell<Vec<u8>>,
}
object!(Datatype, null: 0x0c00_0000, Type, "datatype");

impl Datatype {
    pub fn new(handle: Handle<Datatype>, layout: Rc<Layout>, recipe: Recipe) -> Datatype {
        let operands = match recipe.combiner {
            Combiner::Dup => recipe.types[0].operands,
            Combiner::Contiguous => recipe.types[0].operands.map(|(kind, n)| (kind, n * recipe.integers[0] as usize)),
            _ => None,
        };
        let (committed, name, attributes, description) = Default::default();
        Datatype { handle, layout, recipe, operands, committed, name, attributes, description }
    }

    /// Its layout, in the form that can be sent.
    pub fn description(&self) -> &[u8] {
        self.description.get_or_init(|| description::encode(&self.layout))
    }

    /// What all of its data are, if they are of one predefined type, as an accumulate needs.
    pub fn sole_operand(&self) -> Option<Operand> {
        if let Some((operand, _)) = self.operands {
            return Some(operand);
        }
        // A structure's first integer is its count of blocks, and their lengths follow.
        let is_used = |block: usize| self.recipe.combiner != Combiner::Struct || self.recipe.integers[block + 1] > 0;
        let parts =
            self.recipe.types.iter().enumerate().filter(|(block, part)| is_used(*block) && part.layout.size > 0);
        parts.map(|(_, part)| part.sole_operand()).reduce(|one, other| one.filter(|_| one == other))?
    }
}

/// The constructor and its arguments, as `MPI_Type_get_contents` gives them back.
pub struct Recipe {
    pub combiner: Combiner,
    pub integers: Vec<i64>,
    pub addresses: Vec<isize>,
    pub types: Vec<Type>,
    /// The constructor was the large-count form.
    pub is_large: bool,
}

/// A recipe's numbers, in the three arrays of `MPI_Type_get_contents_c`.
pub struct Arguments {
    pub integers: Vec<i64>,
    pub addresses: Vec<isize>,
    pub large: Vec<i64>,
}

impl Recipe {
    pub fn new(combiner: Combiner, integers: &[&[i64]], addresses: &[isize], types: &[Type]) -> Recipe {
        Recipe {
            combiner,
            integers: integers.concat(),
            addresses: addresses.to_vec(),
            types: types.to_vec(),
            is_large: false,
        }
    }

    pub fn classic(&self) -> Arguments {
        Arguments { integers: self.integers.clone(), addresses: self.addresses.clone(), large: Vec::new() }
    }

    /// Each number in the array for the type that its constructor gave it.
    pub fn as_given(&self) -> Arguments {
        let mut form = self.classic();
        if self.is_large {
            let counts = match self.combiner {
                Combiner::Subarray => 1..self.integers.len() - 1,
                Combiner::Darray => 3..3 + self.integers[2] as usize,
                _ => 0..self.integers.len(),
            };
            form.large = form.integers.drain(counts).chain(form.addresses.drain(..).map(|it| it as i64)).collect();
        }
        form
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Combiner {
    Named = 1,
    Dup = 2,
    Contiguous = 3,
    Vector = 4,
    Hvector = 6,
    Indexed = 7,
    Hindexed = 9,
    IndexedBlock = 10,
    Struct = 12,
    Subarray = 13,
    Darray = 14,
    F90Real = 15,
    F90Complex = 16,
    F90Integer = 17,
    Resized = 18,
    HindexedBlock = 19,
}
