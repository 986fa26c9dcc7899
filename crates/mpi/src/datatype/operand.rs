//! What the predefined reductions see in a datatype.

use serde::{Deserialize, Serialize};

/// A kind of number in memory.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Scalar {
    I8,
    I16,
    I32,
    I64,
    U8,
    U16,
    U32,
    U64,
    F16,
    F32,
    F64,
    F80,
    F128,
}

impl Scalar {
    pub fn size(self) -> usize {
        match self {
            Scalar::I8 | Scalar::U8 => 1,
            Scalar::I16 | Scalar::U16 | Scalar::F16 => 2,
            Scalar::I32 | Scalar::U32 | Scalar::F32 => 4,
            Scalar::I64 | Scalar::U64 | Scalar::F64 => 8,
            Scalar::F80 | Scalar::F128 => 16,
        }
    }
}

/// Decides which predefined operations apply.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Family {
    Integer,
    Real,
    Complex,
    Logical,
    Byte,
    /// A value and an `int`.
    Indexed,
    /// A value and an index of the same type.
    Twin,
    Opaque,
}

/// What a predefined operation combines.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Operand {
    pub family: Family,
    pub scalar: Scalar,
}
