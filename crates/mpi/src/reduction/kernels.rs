//! The loops of the predefined operations. Each works element by element, so vector width changes at most which of two NaNs survives.

use std::cmp::Ordering;
use std::ops::{BitAnd, BitOr, BitXor};

use rustc_apfloat::Float;
use rustc_apfloat::ieee::{Half, Quad, X87DoubleExtended};

use super::Predefined::{self, *};
use crate::datatype::{Family, Operand, Scalar};

/// Combines so many operands at the first address into those at the second. The caller vouches that both have that many.
pub type Kernel = unsafe fn(*const u8, *mut u8, usize);

macro_rules! kernel {
    ($type:ty, $combine:expr) => {
        Some(|left: *const u8, right: *mut u8, count: usize| {
            let combine: fn($type, $type) -> $type = $combine;
            let (left, right) = (left.cast::<$type>(), right.cast::<$type>());
            for index in 0..count {
                // SAFETY: the caller of a `Kernel` vouches for `count` operands on both sides.
                unsafe {
                    let result = combine(left.add(index).read_unaligned(), right.add(index).read_unaligned());
                    right.add(index).write_unaligned(result);
                }
            }
        })
    };
}

trait Number: Copy + PartialOrd {
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    fn times(self, other: Self) -> Self;
    fn is_true(self) -> bool;
    fn from_truth(truth: bool) -> Self;
}

macro_rules! numbers {
    ($($type:ty),* => $plus:path, $minus:path, $times:path) => {$(
        impl Number for $type {
            fn plus(self, other: Self) -> Self { $plus(self, other) }
            fn minus(self, other: Self) -> Self { $minus(self, other) }
            fn times(self, other: Self) -> Self { $times(self, other) }
            fn is_true(self) -> bool { self != 0 as $type }
            fn from_truth(truth: bool) -> Self { u8::from(truth) as $type }
        }
    )*};
}
numbers!(i8, i16, i32, i64, u8, u16, u32, u64 => Self::wrapping_add, Self::wrapping_sub, Self::wrapping_mul);
numbers!(f32, f64 => std::ops::Add::add, std::ops::Sub::sub, std::ops::Mul::mul);

/// Formats that Rust lacks, computed in software.
macro_rules! soft_floats {
    ($($name:ident($bits:ty) as $format:ty;)*) => {$(
        #[derive(Clone, Copy)]
        #[repr(transparent)]
        struct $name($bits);

        impl $name {
            fn value(self) -> $format {
                <$format>::from_bits(u128::from(self.0) & u128::MAX >> (128 - <$format>::BITS))
            }
            fn of(value: $format) -> Self { $name(value.to_bits() as $bits) }
        }
        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool { self.value() == other.value() }
        }
        impl PartialOrd for $name {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> { self.value().partial_cmp(&other.value()) }
        }
        impl Number for $name {
            fn plus(self, other: Self) -> Self { Self::of((self.value() + other.value()).value) }
            fn minus(self, other: Self) -> Self { Self::of((self.value() - other.value()).value) }
            fn times(self, other: Self) -> Self { Self::of((self.value() * other.value()).value) }
            fn is_true(self) -> bool { !self.value().is_zero() }
            fn from_truth(truth: bool) -> Self { Self::of(<$format>::from_u128(truth.into()).value) }
        }
    )*};
}
soft_floats! {
    F16(u16) as Half;
    F80(u128) as X87DoubleExtended;
    F128(u128) as Quad;
}

pub fn find(op: Predefined, Operand { family, scalar }: Operand) -> Option<Kernel> {
    let family = if matches!(family, Family::Byte) && crate::abi::is_for_open_mpi() { Family::Integer } else { family };
    match scalar {
        Scalar::I8 => integer::<i8>(op, family),
        Scalar::I16 => integer::<i16>(op, family),
        Scalar::I32 => integer::<i32>(op, family),
        Scalar::I64 => integer::<i64>(op, family),
        Scalar::U8 => integer::<u8>(op, family),
        Scalar::U16 => integer::<u16>(op, family),
        Scalar::U32 => integer::<u32>(op, family),
        Scalar::U64 => integer::<u64>(op, family),
        Scalar::F16 => number::<F16>(op, family),
        Scalar::F32 => number::<f32>(op, family),
        Scalar::F64 => number::<f64>(op, family),
        Scalar::F80 => number::<F80>(op, family),
        Scalar::F128 => number::<F128>(op, family),
    }
}

fn integer<T>(op: Predefined, family: Family) -> Option<Kernel>
where
    T: Number + BitAnd<Output = T> + BitOr<Output = T> + BitXor<Output = T>,
{
    match (family, op) {
        (Family::Integer | Family::Byte, Band) => kernel!(T, |a, b| a & b),
        (Family::Integer | Family::Byte, Bor) => kernel!(T, |a, b| a | b),
        (Family::Integer | Family::Byte, Bxor) => kernel!(T, |a, b| a ^ b),
        _ => number::<T>(op, family),
    }
}

fn number<T: Number>(op: Predefined, family: Family) -> Option<Kernel> {
    use Family::*;
    match (family, op) {
        (Integer | Real, Max) => kernel!(T, |a, b| if b > a { b } else { a }),
        (Integer | Real, Min) => kernel!(T, |a, b| if b < a { b } else { a }),
        (Integer | Real, Sum) => kernel!(T, T::plus),
        (Integer | Real, Prod) => kernel!(T, T::times),
        (Integer | Real | Logical, Land) => kernel!(T, |a, b| T::from_truth(a.is_true() && b.is_true())),
        (Integer | Real | Logical, Lor) => kernel!(T, |a, b| T::from_truth(a.is_true() || b.is_true())),
        (Integer | Real | Logical, Lxor) => kernel!(T, |a, b| T::from_truth(a.is_true() != b.is_true())),
        (Complex, Sum) => kernel!([T; 2], |[a, b], [c, d]| [a.plus(c), b.plus(d)]),
        (Complex, Prod) => {
            kernel!([T; 2], |[a, b], [c, d]| [a.times(c).minus(b.times(d)), a.times(d).plus(b.times(c))])
        }
        (Indexed, Maxloc) => Some(locate::<T, i32, true>),
        (Indexed, Minloc) => Some(locate::<T, i32, false>),
        (Twin, Maxloc) => Some(locate::<T, T, true>),
        (Twin, Minloc) => Some(locate::<T, T, false>),
        _ => None,
    }
}

#[repr(C)]
struct Located<V, I> {
    value: V,
    index: I,
}

/// Goes field by field, since the padding of a pair is not ours to write.
///
/// # Safety
/// As for any [`Kernel`].
unsafe fn locate<V: Number, I: Number, const GREATEST: bool>(left: *const u8, right: *mut u8, count: usize) {
    let (left, right) = (left.cast::<Located<V, I>>(), right.cast::<Located<V, I>>());
    for item in 0..count {
        // SAFETY: the caller of a `Kernel` vouches for `count` operands on both sides.
        unsafe {
            let (value, index) = (&raw const (*left.add(item)).value, &raw const (*left.add(item)).index);
            let (value, index) = (value.read_unaligned(), index.read_unaligned());
            let (best, best_index) = (&raw mut (*right.add(item)).value, &raw mut (*right.add(item)).index);
            let wins = match value.partial_cmp(&best.read_unaligned()) {
                Some(Ordering::Equal) => index < best_index.read_unaligned(),
                order => order == Some(if GREATEST { Ordering::Greater } else { Ordering::Less }),
            };
            if wins {
                best.write_unaligned(value);
                best_index.write_unaligned(index);
            }
        }
    }
}
