//! The shared library that a program loads in place of MPICH: `libmpich.so.12`, also installed as `libmpi.so.12`.
//!
//! It has no code of its own. It exports the C symbols of the crates that it links.

use holdfast_intercept as _;
use holdfast_mpi as _;

#[global_allocator]
static HEAP: holdfast_rank::PrivateHeap = holdfast_rank::PrivateHeap;
