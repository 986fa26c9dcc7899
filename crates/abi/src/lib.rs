//! The MPI-5 standard's binary interface and Open MPI's, with its Fortran, as a layer over `libmpich.so.12`.
//!
//! It is installed as `libmpi_abi.so.1` and as `libmpi.so.40`, and takes its interface from that name. Each call converts
//! its arguments, calls the library, and converts the results. The layer has no state that a replay would not repeat.
//! "Program" and "library" name the two sides throughout.
//!
//! # Safety
//! Every argument is passed as one machine word. The `unsafe` blocks are sound if the caller keeps the MPI standard's
//! contract: each pointer is null or valid for what that call does with it.

mod arguments;
mod callbacks;
mod calls;
mod fortran;
mod library;
mod values;

use holdfast_glibc as _;
